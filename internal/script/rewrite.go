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
	lines            lines
	known            map[ast.Expr]folded
	calls            int      // so far
	locals           []string // of the present function, that are in scope
	zeros            [2]int   // how often the present function has the constants 0 and -0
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

// block has these local variables from its start.
func (r *rewriter) block(statements []ast.Stmt, locals ...string) []ast.Stmt {
	defer r.endScope(len(r.locals))
	r.locals = append(r.locals, locals...)
	return r.statements(statements)
}

func (r *rewriter) endScope(outer int) { r.locals = r.locals[:outer] }

func (r *rewriter) statements(statements []ast.Stmt) (rewritten []ast.Stmt) {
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
		calls := r.calls
		r.exprs(s.Lhs)
		r.exprs(s.Rhs)
		return []ast.Stmt{r.assignment(s, r.calls > calls)}
	case *ast.LocalAssignStmt:
		defer func() { r.locals = append(r.locals, s.Names...) }()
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
		defer r.endScope(len(r.locals))
		s.Stmts, s.Condition = r.statements(s.Stmts), opaque(r.expr(s.Condition))
	case *ast.IfStmt:
		s.Condition, s.Then, s.Else = opaque(r.expr(s.Condition)), r.block(s.Then), r.block(s.Else)
	case *ast.NumberForStmt:
		if s.Init, s.Limit = r.number(s.Init), r.number(s.Limit); s.Step != nil {
			s.Step = r.number(s.Step)
		}
		s.Stmts = r.block(s.Stmts, s.Name)
	case *ast.GenericForStmt:
		r.exprs(s.Exprs)
		// Only from a call does the library fill the three values of the iterator up with nils.
		s.Exprs, s.Stmts = []ast.Expr{guardAll(s.Exprs...)}, r.block(s.Stmts, s.Names...)
	case *ast.ReturnStmt:
		r.exprs(s.Exprs)
		if last := len(s.Exprs) - 1; last >= 0 && manyValued(s.Exprs[last]) {
			if _, isCall := s.Exprs[last].(*ast.FuncCallExpr); isCall && last == 0 {
				r.lines.tailCalls[s.Exprs[last].Line()] = true
			}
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
	outer := *r
	r.varargs, r.locals, r.zeros = false, nil, [2]int{}
	if f.ParList.HasVargs {
		r.locals = []string{"arg"}
	}
	f.Stmts = r.block(f.Stmts, f.ParList.Names...)
	if f.ParList.HasVargs && !r.varargs { // each call then makes the table "arg" of Lua 5.0
		charge := guard(nameArg, at(f, &ast.IdentExpr{Value: "arg"}))
		f.Stmts = append([]ast.Stmt{at(f, &ast.FuncCallStmt{Expr: charge})}, f.Stmts...)
	}
	r.checkZeros()
	r.varargs, r.locals, r.zeros = outer.varargs, outer.locals, outer.zeros
}

func (r *rewriter) exprs(list []ast.Expr) {
	for i := range list {
		list[i] = r.expr(list[i])
	}
}

func (r *rewriter) expr(expr ast.Expr) ast.Expr {
	r.enter(expr)
	defer func() { r.depth-- }()
	rewritten := r.guarded(expr)
	r.fold(rewritten, expr)
	return rewritten
}

func (r *rewriter) guarded(expr ast.Expr) ast.Expr {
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
		return r.constructor(e)
	case *ast.FuncCallExpr:
		if _, named := e.Func.(*ast.IdentExpr); !named && (len(e.Args) == 0 || e.Args[0].Line() != e.Line()) {
			r.lines.spread[e.Line()] = true
		}
		if r.calls++; e.Func != nil {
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
		left, right := r.expr(e.Lhs), r.expr(e.Rhs)
		if f, known := r.known[left]; known && f.truth == (e.Operator == "and") && !manyValued(right) { // Lua leaves out the left side
			return right
		}
		e.Lhs, e.Rhs = opaque(left), opaque(right)
	case *ast.RelationalOpExpr:
		r.comparison(e)
	case *ast.StringConcatOpExpr:
		var parts []ast.Expr
		for more := true; more; e, more = expr.(*ast.StringConcatOpExpr) {
			parts, expr = append(parts, r.expr(e.Lhs)), e.Rhs
		}
		return guard(nameConcat, append(parts, r.expr(expr))...)
	case *ast.ArithmeticOpExpr:
		return single(callOf(nameOperator+e.Operator, r.pair(e.Lhs, e.Rhs)...))
	case *ast.UnaryMinusOpExpr:
		return guard(nameNegate, r.expr(e.Expr))
	case *ast.UnaryNotOpExpr:
		operand := r.expr(e.Expr)
		if f, known := r.known[operand]; known {
			r.known[e] = folded{truth: !f.truth}
		}
		e.Expr = opaque(operand)
	case *ast.UnaryLenOpExpr:
		return guard(nameLength, r.expr(e.Expr))
	default:
		panic(fmt.Sprintf("line %d is not Lua 5.1", e.Line()))
	}
	return expr
}

// constructor makes a chain of calls: see guardTable.
func (r *rewriter) constructor(e *ast.TableExpr) ast.Expr {
	const itemsPerCall = listBatch / 5 // each takes a register
	first := at(e, &ast.FuncCallExpr{Func: at(e, &ast.IdentExpr{Value: nameTable}), AdjustRet: true})
	if len(e.Fields) == 0 {
		return first
	}
	last, items, keys, open := first, 0, 0, false
	next := func(args ...ast.Expr) { last = at(e, &ast.FuncCallExpr{Func: last, Args: args, AdjustRet: true}) }
	for i, field := range e.Fields {
		if field.Key != nil {
			next(append([]ast.Expr{at(e, &ast.TrueExpr{})}, r.pair(field.Key, field.Value)...)...)
			keys, open = keys+1, false
			continue
		}
		if !open || items%itemsPerCall == 0 {
			next(at(e, &ast.FalseExpr{}))
		}
		value := r.expr(field.Value)
		if i < len(e.Fields)-1 || !manyValued(value) {
			value, items = single(value), items+1
		}
		last.Args, open = append(last.Args, value), true
	}
	first.Args = []ast.Expr{at(e, &ast.NumberExpr{Value: strconv.Itoa(items)}), at(e, &ast.NumberExpr{Value: strconv.Itoa(keys)})}
	next()
	return last
}

// comparison charges for the operands, and keeps the placeholder for an error from differing from its own words.
func (r *rewriter) comparison(e *ast.RelationalOpExpr) {
	left, right, late := r.operands(e.Lhs, e.Rhs)
	if e.Lhs, e.Rhs = left, right; late {
		e.Lhs, e.Rhs, e.Operator = right, left, strings.NewReplacer("<", ">", ">", "<").Replace(e.Operator)
	}
	ordered := e.Operator != "==" && e.Operator != "~="
	switch {
	case !isShort(e.Lhs) && !isShort(e.Rhs): // a comparison ends with the shorter
		e.Lhs, e.Rhs = guard(nameWeigh, e.Lhs), guard(nameCompared, e.Rhs)
	case mayMatchError(e.Lhs, ordered) && !isShort(e.Rhs):
		e.Rhs = guard(nameCompared, e.Rhs)
	case mayMatchError(e.Rhs, ordered) && !isShort(e.Lhs):
		e.Lhs = guard(nameCompared, e.Lhs)
	}
}

// mayMatchError reports a constant for which the words of an error could matter. All errors have a space.
func mayMatchError(expr ast.Expr, ordered bool) bool {
	text, ok := expr.(*ast.StringExpr)
	return ok && (ordered || strings.Contains(text.Value, " "))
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
	_, ok := expr.(*ast.NumberExpr)
	return ok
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
func guardAll(values ...ast.Expr) ast.Expr { return callOf(nameValues, values...) }

func callOf(name string, args ...ast.Expr) *ast.FuncCallExpr {
	return at(args[0], &ast.FuncCallExpr{Func: at(args[0], &ast.IdentExpr{Value: name}), Args: args})
}

// at gives a new node the place of another, for the lines in errors.
func at[Node ast.PositionHolder](place ast.PositionHolder, node Node) Node {
	node.SetLine(place.Line())
	node.SetLastLine(place.LastLine())
	return node
}
