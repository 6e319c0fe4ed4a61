package script

import (
	"fmt"
	"slices"
	"strings"

	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"
)

// The library's compiler, as of version 1.1.2, gets some legal programs wrong. These functions
// spell those in a way that it gets right. internal/lab/differential has examples.

// assignment takes all values into temporary variables first, and then assigns them one by one.
// The library writes a variable as soon as it can, so that after "a, b = b, a" both have the value of b.
func (r *rewriter) assignment(s *ast.AssignStmt, calls bool) ast.Stmt {
	if _, toField := s.Lhs[0].(*ast.AttrGetExpr); len(s.Lhs) == 1 && len(s.Rhs) == 1 && (toField && !calls || !toField && isNumber(s.Rhs[0])) {
		return assignOne(s.Lhs[0], s.Rhs[0])
	}
	const maxTargets = 50
	if len(s.Lhs) > maxTargets {
		panic(fmt.Sprintf("line %d assigns more than %d values", s.Line(), maxTargets))
	}
	places, values := at(s, &ast.LocalAssignStmt{}), at(s, &ast.LocalAssignStmt{Exprs: s.Rhs})
	declare := func(in *ast.LocalAssignStmt) ast.Expr {
		name := fmt.Sprintf("(%d)", len(places.Names)+len(values.Names))
		in.Names = append(in.Names, name)
		return at(s, &ast.IdentExpr{Value: name})
	}
	block := []ast.Stmt{places, values}
	var late []*ast.Expr // local variables in the targets, which Lua reads last unless it is to assign them
	take := func(part *ast.Expr) {
		places.Exprs = append(places.Exprs, single(*part))
		*part = declare(places)
	}
	for _, target := range s.Lhs {
		if field, ok := target.(*ast.AttrGetExpr); ok {
			for _, part := range []*ast.Expr{&field.Object, &field.Key} {
				if r.local(*part) == "" {
					take(part)
				} else {
					late = append(late, part)
				}
			}
		}
		for _, part := range late {
			if name := r.local(target); name != "" && r.local(*part) == name {
				take(part)
			}
		}
	}
	for _, target := range s.Lhs {
		block = slices.Insert(block, 2, assignOne(target, declare(values))) // Lua assigns from the right
	}
	if len(places.Names) == 0 {
		block = block[1:]
	}
	return at(s, &ast.DoBlockStmt{Stmts: block})
}

func assignOne(target, value ast.Expr) ast.Stmt {
	if field, ok := target.(*ast.AttrGetExpr); ok {
		return at(target, &ast.FuncCallStmt{Expr: guard(nameStore, field.Object, field.Key, value)})
	}
	return at(target, &ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{value}})
}

// readTokens finds, in a source that parses, what the library's tree does not show. That is the same for
// "local function f" and for "local f = function", in which f is still the outer one. And the library takes some sources that Lua does not.
func (r *rewriter) readTokens(source string) {
	scanner, lexer := parse.NewScanner(strings.NewReader(source), chunkName), &parse.Lexer{}
	previous, inHeading, startOfBlock := ast.Token{}, false, true
	for previous.Type != parse.EOF {
		token, err := scanner.Scan(lexer)
		if err != nil {
			panic(err)
		}
		newLine := token.Pos.Line != previous.Pos.Line
		switch {
		case previous.Type == parse.TLocal:
			r.recursive = append(r.recursive, token.Type == parse.TFunction)
		case token.Type == ';' && startOfBlock:
			panic(fmt.Sprintf("line %d has a semicolon that ends no statement", token.Pos.Line))
		case token.Type == '(' && newLine && !inHeading && !startOfBlock && slices.Contains([]int{parse.TIdent, parse.TString, ')', ']', '}'}, previous.Type):
			panic(fmt.Sprintf("line %d is ambiguous: a call's bracket belongs on the line before, and a statement needs a semicolon before it", token.Pos.Line))
		case previous.Type == parse.TIdent && (token.Type == parse.TString || token.Type == '{') && (newLine || strings.Contains(token.Str, "\n")):
			r.lines.spread[previous.Pos.Line] = true
		}
		startOfBlock = inHeading && token.Type == ')' || slices.Contains([]int{';', parse.TDo, parse.TThen, parse.TElse, parse.TRepeat}, token.Type)
		previous, inHeading = token, token.Type == parse.TFunction || inHeading && token.Type != ')'
	}
}

// opaque hides a constant in a condition, which the library would turn into a jump.
// If a loop begins with a jump, the jump back to it goes astray.
func opaque(expr ast.Expr) ast.Expr {
	if _, constant := expr.(ast.ConstExpr); constant {
		return guard(nameSame, expr)
	}
	return expr
}

// nothing precedes a break, for the same reason.
func nothing(place ast.Stmt) ast.Stmt {
	return at(place, &ast.FuncCallStmt{Expr: opaque(at(place, &ast.NilExpr{}))})
}

func isLoop(statement ast.Stmt) bool {
	switch statement.(type) {
	case *ast.WhileStmt, *ast.RepeatStmt, *ast.NumberForStmt, *ast.GenericForStmt:
		return true
	}
	return false
}

// closing puts a loop in a block with a captured variable, so that the end of the block detaches all closures
// from the variables of the loop. A break may leave them attached to whichever variables come next.
func (r *rewriter) closing(loop ast.Stmt) []ast.Stmt {
	const name = "(captured)"
	capture := at(loop, &ast.FunctionExpr{ParList: &ast.ParList{}, Stmts: []ast.Stmt{
		at(loop, &ast.ReturnStmt{Exprs: []ast.Expr{at(loop, &ast.IdentExpr{Value: name})}}),
	}})
	return []ast.Stmt{at(loop, &ast.DoBlockStmt{Stmts: []ast.Stmt{
		at(loop, &ast.LocalAssignStmt{Names: []string{name}}), at(loop, &ast.FuncCallStmt{Expr: r.expr(capture)}), loop,
	}})}
}

func manyValued(expr ast.Expr) bool {
	switch e := expr.(type) {
	case *ast.FuncCallExpr:
		return !e.AdjustRet
	case *ast.Comma3Expr:
		return !e.AdjustRet
	}
	return false
}
