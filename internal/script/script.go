// Package script runs the Lua of EVAL for the engine, on the gopher-lua library.
//
// Scripts run on the leader's one executor, so the invariant is that nothing takes time or
// memory which it has not been charged for. The library has no budget of its own. We add one in three ways:
//
//   - Each instruction of its virtual machine is charged as a step (script.go).
//   - An instruction whose cost depends on its operands, such as a concatenation, is
//     replaced or preceded by a guard that charges for them (rewrite.go, guards.go).
//   - None of its built-in functions is used as it is. Ours charge before they work
//     (library.go, strings.go, pattern.go, json.go, redis.go).
//
// Charges depend on the script and its data alone, never on a clock. There are no metatables, since
// they would hide work inside any instruction, and nothing that one run could leave for the next.
package script

import (
	"context"
	"math/rand/v2"
	"reflect"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"holdout/internal/engine"
)

const (
	maxCallDepth = 128
	maxStack     = 4096      // values, which also bounds unpack
	stackBytes   = 160 << 10 // of the one that has grown and its replacement
	maxProtected = 8         // levels of pcall within pcall

	stepWork    = 8   // an instruction, at the least
	callWork    = 16  // a built-in function, besides the steps that call it
	elementWork = 32  // a new value in an array
	failureWork = 512 // an error that is caught
)

// Interpreter implements engine.Interpreter, for one goroutine.
type Interpreter struct {
	programs Cache
	sandbox  *sandbox // made for the first script
}

// NewInterpreter costs nothing until a script runs.
func NewInterpreter() *Interpreter { return &Interpreter{} }

// Run implements engine.Interpreter.
func (in *Interpreter) Run(run *engine.ScriptRun) (reply engine.Reply, failed bool) {
	program := in.programs.Get(string(run.Source))
	if program == nil {
		if !run.Spend(0, CompileCost(run.Source)) {
			return engine.Nil(), true
		}
		var err error
		if program, err = Compile(run.Source); err != nil {
			return engine.Error(err.Error()), true
		}
		in.programs.Put(program.Source, program)
	}
	if in.sandbox == nil {
		in.sandbox = newSandbox()
	}
	return in.sandbox.execute(program, run)
}

// sandbox is the libraries and stacks that all runs share, and the accounts of the present run.
type sandbox struct {
	context.Context // see Done

	env, globals *lua.LTable // a script's environment holds the guards, and looks up all else in globals
	strings      *lua.LTable // the metatable of strings
	null         *lua.LUserData
	unworded     *lua.LTable // the metatable of such errors
	// A stack for each level of pcall. After an error the library detaches all closures
	// on a stack from their variables, so those of the caller must be on another.
	stacks []*lua.LState

	accounts
}

type accounts struct {
	run       *engine.ScriptRun
	program   *Program
	level     int                // stacks in use
	step      int                // the work of an instruction
	captured  int                // see guardClosure
	doomed    bool               // no pcall may catch its error
	random    uint64             // see randomNumber
	addresses map[lua.LValue]int // see address
	worded    lua.LValue         // see throw
}

// Done charges a step. The virtual machine calls it before each instruction, to see whether its context has ended.
func (s *sandbox) Done() <-chan struct{} {
	s.spend(s.step, 0)
	return nil
}

// spend ends the script unless the engine lets it go on. No pcall can catch that for good, as its next step ends it again.
func (s *sandbox) spend(work, bytes int) {
	if !s.run.Spend(work, bytes) {
		s.raise("out of budget")
	}
}

func (s *sandbox) raise(format string, args ...any) { s.stacks[s.level-1].RaiseError(format, args...) }

// refuse ends a script where Redis would go on. Were that caught, the script would silently compute something else.
func (s *sandbox) refuse(format string, args ...any) {
	s.doomed = true
	s.raise(format, args...)
}

func (s *sandbox) execute(program *Program, run *engine.ScriptRun) (reply engine.Reply, failed bool) {
	s.accounts = accounts{run: run, program: program, step: program.stepWork, random: rand.NewPCG(uint64(run.Now), 0).Uint64()}
	defer func() { s.accounts = accounts{} }()
	failure := s.protect(func(L *lua.LState) int {
		s.globals.RawSetString("KEYS", s.arrayOf(run.Keys))
		s.globals.RawSetString("ARGV", s.arrayOf(run.Args))
		L.Push(&lua.LFunction{Proto: program.proto, Env: s.env})
		L.Call(0, 1)
		reply = s.toReply(L.Get(-1), engine.MaxScriptDepth)
		return 0
	})
	if failure != nil {
		reply = failureReply(failure)
		run.Spend(failureWork, len(reply.Text))
	}
	return reply, failure != nil
}

// protect runs f on a stack of its own, and gives the value of its error, or nil.
func (s *sandbox) protect(f lua.LGFunction) (failure lua.LValue) {
	if s.level == len(s.stacks) {
		s.stacks = append(s.stacks, s.newStack())
	}
	L := s.stacks[s.level]
	s.level++
	L.Push(&lua.LFunction{IsG: true, Env: s.env, GFunction: func(L *lua.LState) int {
		L.Panic = failWithoutTrace
		return f(L)
	}})
	err, failed := L.PCall(0, 0, nil).(*lua.ApiError)
	if s.level--; !failed {
		return nil
	}
	// A panic in Go ends the script, and not the leader: the gateway would send the script on to the next.
	if err.Type == lua.ApiErrorPanic {
		s.doomed, s.stacks = true, s.stacks[:s.level]
	} else if hasGrown(L) {
		s.doomed, s.stacks[s.level] = true, s.newStack() // Redis's stack is longer
		s.run.Spend(0, stackBytes)
	}
	return err.Object
}

func (s *sandbox) newStack() *lua.LState {
	L := lua.NewState(lua.Options{CallStackSize: maxCallDepth, RegistrySize: maxStack, SkipOpenLibs: true})
	L.SetContext(s)
	L.SetMetatable(lua.LString(""), s.strings)
	return L
}

// hasGrown reports a stack that was full when an error was raised. The library then makes it
// longer for good, which later runs could tell, and has no other way to show its length.
func hasGrown(L *lua.LState) bool {
	return reflect.ValueOf(L).Elem().FieldByName("reg").Elem().FieldByName("array").Len() > maxStack
}

// failWithoutTrace spares the library a description of the whole stack, which nobody would pay for.
func failWithoutTrace(L *lua.LState) {
	panic(&lua.ApiError{Type: lua.ApiErrorRun, Object: L.Get(-1), StackTrace: "none"})
}

// attempt calls the first of the values with the others, as pcall does.
func (s *sandbox) attempt(values []lua.LValue) (results []lua.LValue, failure lua.LValue) {
	if s.level > maxProtected {
		s.refuse("pcall is nested more than %d deep", maxProtected)
	}
	s.spend(4*callWork+stepWork*len(values), 0)
	failure = s.protect(func(L *lua.LState) int {
		L.Call(push(L, values...)-1, lua.MultRet)
		results = arguments(L, 1)
		return 0
	})
	if text, _ := failure.(lua.LString); s.doomed || strings.HasSuffix(string(text), " stack overflow") { // Redis's calls go deeper
		s.stacks[s.level-1].Error(failure, 0)
	}
	if failure != nil {
		s.spend(failureWork, 0)
		failure = s.caught(failure)
	}
	s.spend(stepWork*len(results), 0)
	return results, failure
}

func push(L *lua.LState, values ...lua.LValue) int {
	for _, v := range values {
		L.Push(v)
	}
	return len(values)
}

// arguments copies those of a built-in function, from number first on.
func arguments(L *lua.LState, first int) []lua.LValue {
	values := make([]lua.LValue, 0, L.GetTop())
	for i := first; i <= L.GetTop(); i++ {
		values = append(values, L.Get(i))
	}
	return values
}
