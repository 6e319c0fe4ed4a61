package script

import (
	"math"
	"slices"

	"github.com/yuin/gopher-lua/ast"
)

// Lua's manual leaves these things open, but its compiler does not.

// local gives the name of a variable of the present function, if that is all that an expression is.
// Lua does not copy such an operand, so in "a + f()" it reads a after f has run.
func (r *rewriter) local(expr ast.Expr) string {
	if call, ok := expr.(*ast.FuncCallExpr); ok {
		if f, named := call.Func.(*ast.IdentExpr); named && f.Value == nameWeigh {
			expr = call.Args[0]
		}
	}
	if name, ok := expr.(*ast.IdentExpr); ok && slices.Contains(r.locals, name.Value) {
		return name.Value
	}
	return ""
}

// operands rewrites two, and reports whether the left one must be read last.
func (r *rewriter) operands(a, b ast.Expr) (left, right ast.Expr, late bool) {
	left = r.expr(a)
	calls := r.calls
	right = single(r.expr(b))
	return left, right, r.calls > calls && r.local(left) != ""
}

// pair rewrites two operands into the last arguments of a guard.
func (r *rewriter) pair(a, b ast.Expr) []ast.Expr {
	left, right, late := r.operands(a, b)
	if late {
		return []ast.Expr{callOf(nameSwap, right, left)}
	}
	return []ast.Expr{left, right}
}

// folded is what Lua's compiler knows of an expression.
type folded struct {
	truth, isNumber bool
	number          float64
}

// fold notes the value of a rewritten expression, if Lua would compute it as it compiles. It is told the expression as it was.
func (r *rewriter) fold(rewritten, original ast.Expr) {
	number := func(n float64, operands ...folded) {
		if !math.IsNaN(n) {
			for _, f := range operands {
				r.countZero(f.number, -1)
			}
			r.countZero(n, +1)
			r.known[rewritten] = folded{true, true, n}
		}
	}
	switch e := original.(type) {
	case *ast.NilExpr, *ast.FalseExpr:
		r.known[rewritten] = folded{}
	case *ast.TrueExpr, *ast.StringExpr:
		r.known[rewritten] = folded{truth: true}
	case *ast.NumberExpr:
		n, _ := parseNumber(e.Value)
		number(n)
	case *ast.UnaryMinusOpExpr:
		if a := r.known[rewritten.(*ast.FuncCallExpr).Args[0]]; a.isNumber {
			number(-a.number, a)
		}
	case *ast.ArithmeticOpExpr:
		args := rewritten.(*ast.FuncCallExpr).Args
		if a, b := r.known[args[0]], r.known[args[len(args)-1]]; a.isNumber && b.isNumber && (b.number != 0 || e.Operator != "/" && e.Operator != "%") {
			number(operators[e.Operator](a.number, b.number), a, b)
		}
	}
}

func (r *rewriter) countZero(n float64, more int) {
	if n == 0 {
		r.zeros[math.Float64bits(n)>>63] += more
	}
}

// checkZeros ends a function. Lua keeps one constant zero for each, so that a -0 beside a 0 turns into that, or the other way round.
func (r *rewriter) checkZeros() {
	if r.zeros[0] > 0 && r.zeros[1] > 0 {
		panic("a function has more than one constant zero, 0 and -0, which Redis would take for the same")
	}
}
