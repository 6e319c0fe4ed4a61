package script

import lua "github.com/yuin/gopher-lua"

// The words of the interpreter's errors are not those of Redis's, which name variables as only its compiler knows them.
// So a script that catches one gets a placeholder, which it may test, pass on and raise again. To look at the words ends the script.

// throw raises an error that is just what Redis's would be.
func (s *sandbox) throw(L *lua.LState, failure lua.LValue) {
	s.worded = failure
	L.Error(failure, 0)
}

// caught is what pcall gives for an error.
func (s *sandbox) caught(failure lua.LValue) lua.LValue {
	worded := s.worded
	s.worded = nil
	if text, ok := failure.(lua.LString); ok && failure != worded {
		return &lua.LUserData{Value: text, Metatable: s.unworded}
	}
	return failure
}

// unwordedError gives our own words for a placeholder.
func unwordedError(v lua.LValue) (text lua.LString, ok bool) {
	if data, isData := v.(*lua.LUserData); isData {
		text, ok = data.Value.(lua.LString)
	}
	return text, ok
}

func (s *sandbox) refuseUnworded(v lua.LValue) {
	if text, ok := unwordedError(v); ok {
		s.refuse("the script reads an error that Redis would word otherwise: %.200s", text)
	}
}

// lines are those of a script that Redis might not name in an error where we do.
type lines struct {
	spread    map[int]bool // a call begins there, whose arguments may begin on a later one
	tailCalls map[int]bool
}
