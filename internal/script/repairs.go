package script

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"
)

// The library's compiler, as of version 1.1.2, gets some legal programs wrong. These functions
// spell those in a way that it gets right. internal/lab/differential has examples.

// assignment takes all values into temporary variables first, and then assigns them one by one.
// The library writes a variable as soon as it can, so that after "a, b = b, a" both have the value of b.
func assignment(s *ast.AssignStmt) ast.Stmt {
	if _, toField := s.Lhs[0].(*ast.AttrGetExpr); len(s.Lhs) == 1 && len(s.Rhs) == 1 && (toField || isNumber(s.Rhs[0])) {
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
	for _, target := range s.Lhs {
		if field, ok := target.(*ast.AttrGetExpr); ok {
			places.Exprs = append(places.Exprs, field.Object, field.Key)
			field.Object, field.Key = declare(places), declare(places)
		}
		block = slices.Insert(block, 2, assignOne(target, declare(values))) // Lua assigns from the right
	}
	return at(s, &ast.DoBlockStmt{Stmts: block})
}

func assignOne(target, value ast.Expr) ast.Stmt {
	if field, ok := target.(*ast.AttrGetExpr); ok {
		return at(target, &ast.FuncCallStmt{Expr: guard(nameStore, field.Object, field.Key, value)})
	}
	return at(target, &ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{value}})
}

// recursiveLocals tells, for each "local" of a source that parses, whether "function" follows. The library's
// tree is the same for "local function f" and for "local f = function", in which f is still the outer one.
func recursiveLocals(source []byte) (recursive []bool) {
	scanner, lexer := parse.NewScanner(bytes.NewReader(source), chunkName), &parse.Lexer{}
	for previous := 0; previous != parse.EOF; {
		token, err := scanner.Scan(lexer)
		if err != nil {
			panic(err)
		}
		if previous == parse.TLocal {
			recursive = append(recursive, token.Type == parse.TFunction)
		}
		previous = token.Type
	}
	return recursive
}

// opening finds the start of a comment, a long string or a quoted one. A quoted one is taken whole.
var (
	opening = regexp.MustCompile(`(?s)(?:--)?\[(=*)\[|--[^\r\n]*|("(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*')`)
	escape  = regexp.MustCompile(`(?s)\\(?:(\d{3})|.)`)
)

// checkEscapes refuses a byte above 255 in a source that parses. The library keeps its low bits.
func checkEscapes(source string) {
	if !strings.Contains(source, `\`) {
		return
	}
	for at := opening.FindStringSubmatchIndex(source); at != nil; at = opening.FindStringSubmatchIndex(source) {
		rest := source[at[1]:]
		if at[2] >= 0 {
			_, rest, _ = strings.Cut(rest, "]"+source[at[2]:at[3]]+"]")
		} else if at[4] >= 0 {
			for _, e := range escape.FindAllStringSubmatch(source[at[4]:at[5]], -1) {
				if e[1] > "255" {
					panic("escape sequence too large")
				}
			}
		}
		source = rest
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

// shortList gives explicit keys to the fields of a constructor from the fiftieth on. The library stores
// fifty at a time, and loses count if anything else follows exactly then.
func shortList(table *ast.TableExpr) {
	const batch = 50
	index := 0
	for i, field := range table.Fields {
		if field.Key != nil {
			continue
		}
		if index++; index >= batch && (i < len(table.Fields)-1 || index > batch) {
			if i == len(table.Fields)-1 && manyValued(field.Value) {
				panic(fmt.Sprintf("line %d: put brackets around a call that ends so long a constructor", field.Value.Line()))
			}
			field.Key = at(field.Value, &ast.NumberExpr{Value: strconv.Itoa(index)})
		}
	}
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
