package script

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/yuin/gopher-lua/ast"
)

// rewriter puts guards into a syntax tree. It panics at whatever it does not know, so nothing runs unguarded.
// It visits the tree in the order of the source.
type rewriter struct {
	depth, nodes     int
	constants        map[string]bool
	slow             int    // numbers that are slow to read
	closures, breaks int    // so far
	recursive        []bool // of the local statements that are still to come
	varargs          bool   // the present function has used "..."
}

func (r *rewriter) enter(node ast.PositionHolder) {
	if r.depth++; r.depth > maxNesting {
		panic(fmt.Sprintf("line %d is nested more than %d deep", node.Line(), maxNesting))
	}
	if r.nodes++; r.nodes > maxNodes {
		panic(fmt.Sprintf("it has more than %d statements and expressions", maxNodes))
	}
}

func (r *rewriter) constant(text string) {
	if r.constants[text] = true; len(r.constants)+8*r.slow > maxConstants {
		panic(fmt.Sprintf("it has more than %d different names and constants", maxConstants))
	}
}

func (r *rewriter) name(name string) {
	if r.constant(name); len(name) > maxNameBytes {
		panic(fmt.Sprintf("a name is longer than %d bytes", maxNameBytes))
	}
}

func (r *rewriter) block(statements []ast.Stmt) (rewritten []ast.Stmt) {
	for _, statement := range statements {
		r.enter(statement)
		closures, breaks := r.closures, r.breaks
		one := r.statement(statement)
		if r.closures > closures && r.breaks > breaks && isLoop(statement) {
			one = r.closing(statement)
		}
		rewritten = append(rewritten, one...)
		r.depth--
	}
	return rewritten
}

func (r *rewriter) statement(statement ast.Stmt) []ast.Stmt {
	switch s := statement.(type) {
	case *ast.AssignStmt:
		r.exprs(s.Lhs)
		r.exprs(s.Rhs)
		return []ast.Stmt{assignment(s)}
	case *ast.LocalAssignStmt:
		recursive := r.recursive[0]
		if r.recursive = r.recursive[1:]; recursive {
			// The compiler lets a local function call itself only if it stands alone.
			r.function(s.Exprs[0].(*ast.FunctionExpr))
			charge := guard(nameClosure, at(s, &ast.IdentExpr{Value: s.Names[0]}))
			return []ast.Stmt{s, at(s, &ast.FuncCallStmt{Expr: charge})}
		}
		r.exprs(s.Exprs)
	case *ast.FuncDefStmt:
		target := s.Name.Func
		if target == nil {
			target = at(s, &ast.AttrGetExpr{Object: s.Name.Receiver, Key: at(s, &ast.StringExpr{Value: s.Name.Method})})
			s.Func.ParList.Names = append([]string{"self"}, s.Func.ParList.Names...)
		}
		return r.statement(at(s, &ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{s.Func}}))
	case *ast.FuncCallStmt:
		s.Expr = r.expr(s.Expr)
	case *ast.DoBlockStmt:
		s.Stmts = r.block(s.Stmts)
	case *ast.WhileStmt:
		s.Condition, s.Stmts = opaque(r.expr(s.Condition)), r.block(s.Stmts)
	case *ast.RepeatStmt:
		s.Stmts, s.Condition = r.block(s.Stmts), opaque(r.expr(s.Condition))
	case *ast.IfStmt:
		s.Condition, s.Then, s.Else = opaque(r.expr(s.Condition)), r.block(s.Then), r.block(s.Else)
	case *ast.NumberForStmt:
		if s.Init, s.Limit = r.number(s.Init), r.number(s.Limit); s.Step != nil {
			s.Step = r.number(s.Step)
		}
		s.Stmts = r.block(s.Stmts)
	case *ast.GenericForStmt:
		r.exprs(s.Exprs)
		// Only from a call does the library fill the three values of the iterator up with nils.
		s.Exprs, s.Stmts = []ast.Expr{guardAll(s.Exprs...)}, r.block(s.Stmts)
	case *ast.ReturnStmt:
		r.exprs(s.Exprs)
		if last := len(s.Exprs) - 1; last >= 0 && manyValued(s.Exprs[last]) {
			s.Exprs[last] = guardAll(s.Exprs[last])
		}
	case *ast.BreakStmt:
		r.breaks++
		return []ast.Stmt{nothing(s), s}
	default:
		panic(fmt.Sprintf("line %d is not Lua 5.1", s.Line()))
	}
	return []ast.Stmt{statement}
}

func (r *rewriter) function(f *ast.FunctionExpr) {
	r.closures++
	outer := r.varargs
	r.varargs = false
	f.Stmts = r.block(f.Stmts)
	if f.ParList.HasVargs && !r.varargs { // each call then makes the table "arg" of Lua 5.0
		charge := guard(nameArg, at(f, &ast.IdentExpr{Value: "arg"}))
		f.Stmts = append([]ast.Stmt{at(f, &ast.FuncCallStmt{Expr: charge})}, f.Stmts...)
	}
	r.varargs = outer
}

func (r *rewriter) exprs(list []ast.Expr) {
	for i := range list {
		list[i] = r.expr(list[i])
	}
}

func (r *rewriter) expr(expr ast.Expr) ast.Expr {
	r.enter(expr)
	defer func() { r.depth-- }()
	switch e := expr.(type) {
	case *ast.NilExpr, *ast.TrueExpr, *ast.FalseExpr:
	case *ast.StringExpr:
		r.constant(e.Value)
	case *ast.NumberExpr:
		r.literal(e)
	case *ast.IdentExpr:
		r.name(e.Value)
	case *ast.Comma3Expr:
		if r.varargs = true; !e.AdjustRet {
			return guardAll(e)
		}
	case *ast.AttrGetExpr:
		e.Object, e.Key = r.expr(e.Object), weighed(r.expr(e.Key))
	case *ast.TableExpr:
		for _, field := range e.Fields {
			if field.Key != nil {
				field.Key, field.Value = guard(nameKey, r.expr(field.Key)), single(r.expr(field.Value))
			} else {
				field.Value = r.expr(field.Value)
			}
		}
		shortList(e)
		fields := at(e, &ast.NumberExpr{Value: strconv.Itoa(len(e.Fields))})
		return guard(nameTable, e, fields)
	case *ast.FuncCallExpr:
		if e.Func != nil {
			e.Func = r.expr(e.Func)
		} else {
			r.name(e.Method)
			e.Receiver = r.expr(e.Receiver)
		}
		r.exprs(e.Args)
	case *ast.FunctionExpr:
		r.function(e)
		return guard(nameClosure, e)
	case *ast.LogicalOpExpr:
		e.Lhs, e.Rhs = opaque(r.expr(e.Lhs)), opaque(r.expr(e.Rhs))
	case *ast.RelationalOpExpr:
		if e.Lhs, e.Rhs = r.expr(e.Lhs), r.expr(e.Rhs); !isShort(e.Rhs) { // a comparison ends with the shorter
			e.Lhs = weighed(e.Lhs)
		}
	case *ast.StringConcatOpExpr:
		var parts []ast.Expr
		for more := true; more; e, more = expr.(*ast.StringConcatOpExpr) {
			parts, expr = append(parts, r.expr(e.Lhs)), e.Rhs
		}
		return guard(nameConcat, append(parts, r.expr(expr))...)
	case *ast.ArithmeticOpExpr:
		return guard(nameOperator+e.Operator, r.expr(e.Lhs), r.expr(e.Rhs))
	case *ast.UnaryMinusOpExpr:
		return guard(nameNegate, r.expr(e.Expr))
	case *ast.UnaryNotOpExpr:
		e.Expr = opaque(r.expr(e.Expr))
	case *ast.UnaryLenOpExpr:
		e.Expr = guard(nameLength, r.expr(e.Expr))
	default:
		panic(fmt.Sprintf("line %d is not Lua 5.1", e.Line()))
	}
	return expr
}

// literal spells a number so that the library reads it as Lua does, and 010 is not eight.
func (r *rewriter) literal(e *ast.NumberExpr) {
	if slowToRead(e.Value) {
		r.slow++
	}
	r.constant(e.Value)
	n, ok := parseNumber(e.Value)
	if !ok || len(e.Value) > usualNumberBytes {
		panic(fmt.Sprintf("line %d has a malformed number", e.Line()))
	}
	e.Value = strconv.FormatFloat(n, 'g', -1, 64)
}

// number rewrites a bound of a loop, which might be a string.
func (r *rewriter) number(expr ast.Expr) ast.Expr {
	if expr = r.expr(expr); isNumber(expr) {
		return expr
	}
	return guard(nameNumber, expr)
}

func weighed(expr ast.Expr) ast.Expr {
	if isShort(expr) {
		return expr
	}
	return guard(nameWeigh, expr)
}

// isNumber reports an expression that gives a number without being a call.
func isNumber(expr ast.Expr) bool {
	switch expr.(type) {
	case *ast.NumberExpr, *ast.UnaryLenOpExpr:
		return true
	}
	return false
}

// isShort reports an expression that cannot be a long string.
func isShort(expr ast.Expr) bool {
	switch e := expr.(type) {
	case *ast.NilExpr, *ast.TrueExpr, *ast.FalseExpr:
		return true
	case *ast.StringExpr:
		return len(e.Value) <= shortBytes
	case *ast.FuncCallExpr:
		f, named := e.Func.(*ast.IdentExpr)
		return named && strings.HasPrefix(f.Value, nameOperator)
	}
	return isNumber(expr)
}

// guard calls the guard of this name, for one value.
func guard(name string, args ...ast.Expr) *ast.FuncCallExpr {
	single(args[len(args)-1])
	return at(args[0], &ast.FuncCallExpr{Func: at(args[0], &ast.IdentExpr{Value: name}), Args: args, AdjustRet: true})
}

// single cuts a call down to its first value.
func single(expr ast.Expr) ast.Expr {
	if call, ok := expr.(*ast.FuncCallExpr); ok {
		call.AdjustRet = true
	}
	return expr
}

// guardAll charges for all the values of a call, or of "...".
func guardAll(values ...ast.Expr) ast.Expr {
	return at(values[0], &ast.FuncCallExpr{Func: at(values[0], &ast.IdentExpr{Value: nameValues}), Args: values})
}

// at gives a new node the place of another, for the lines in errors.
func at[Node ast.PositionHolder](place ast.PositionHolder, node Node) Node {
	node.SetLine(place.Line())
	node.SetLastLine(place.LastLine())
	return node
}
