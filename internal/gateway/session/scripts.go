package session

import (
	"cmp"
	"errors"
	"strconv"
	"strings"
	"sync"

	"holdout/internal/engine"
	"holdout/internal/script"
)

// scripts are those that this gateway's clients have sent lately, by their SHA-1. EVALSHA is
// turned into EVAL here, so the cluster stores no scripts, and a failover loses none.
// A gateway that lacks one says NOSCRIPT, and clients then send it again, as they do to Redis.
type scripts struct {
	mutex sync.Mutex
	cache script.Cache
}

//lint:ignore ST1005 clients know it by Redis's very words
var errNoScript = errors.New("NOSCRIPT No matching script. Please use EVAL.")

var errManyScripts = errors.New("UNAVAILABLE overload: too many new scripts wait to be compiled; pass what changes in ARGV")

// change runs f with the cache to itself.
func (s *scripts) change(f func(*script.Cache)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f(&s.cache)
}

func (s *scripts) find(sha string) (program *script.Program) {
	s.change(func(c *script.Cache) { program = c.Get(sha) })
	return program
}

// knownScripts is the gateway's cache, unless the open MULTI has flushed that.
func (s *session) knownScripts() *scripts { return cmp.Or(s.transaction.scripts, &s.service.scripts) }

// load compiles a script unless it is known, so that its mistakes never cost the leader anything.
func (s *session) load(source []byte) (sha string, err error) {
	if len(source) > engine.MaxScriptBytes {
		return "", engine.ErrLongScript
	}
	sha = script.SHA1(source)
	if known := s.knownScripts().find(sha); known != nil {
		if known.Source != string(source) { // SHA-1 has collisions, and one client must not choose what another runs
			return "", errors.New("ERR another script has the same SHA-1")
		}
		return sha, nil
	}
	if !s.connection.afford(script.CompileCost(source) / 4) { // a byte of the gateway's own work stands for more time
		return "", errManyScripts
	}
	program, err := script.Compile(source)
	if err != nil {
		return sha, err
	}
	s.knownScripts().change(func(c *script.Cache) { c.Put(sha, program) })
	if s.transaction.scripts != nil { // this cache is the connection's own, so it pays for the memory
		s.transaction.size += script.CompileCost(source)
	}
	return sha, nil
}

// eval handles EVAL and EVALSHA, with or without _RO.
func (s *session) eval(args [][]byte) {
	name, readOnly := strings.CutSuffix(lower(args[0]), "_ro")
	source, keys, mistake := s.prepareScript(name == "evalsha", args)
	switch mistake {
	case nil:
		script, err := engine.Script(source, args[3:3+keys], args[3+keys:], readOnly)
		s.take(script, false, err)
	case errManyScripts: // overload must not make a MULTI run in part
		s.reject(mistake.Error())
	default: // as in Redis, it fails only its own command of a MULTI
		s.take(engine.Constant(engine.Error(mistake.Error())), false, nil)
	}
}

func (s *session) prepareScript(bySHA bool, args [][]byte) (source []byte, keys int, err error) {
	switch keys, err = strconv.Atoi(string(args[2])); {
	case err != nil:
		return nil, 0, errors.New("ERR value is not an integer or out of range")
	case keys < 0:
		return nil, 0, errors.New("ERR Number of keys can't be negative")
	case keys > len(args)-3:
		return nil, 0, errors.New("ERR Number of keys can't be greater than number of args")
	case !bySHA:
		_, err = s.load(args[1])
		return args[1], keys, err
	}
	program := s.knownScripts().find(lower(args[1]))
	if program == nil {
		return nil, 0, errNoScript
	}
	s.connection.unpaid += len(program.Source) / 4 // it is copied, even if the command then goes nowhere
	return []byte(program.Source), keys, nil
}

// script answers SCRIPT.
func (s *session) script(args [][]byte) engine.Reply {
	switch verb := lower(args[1]); {
	case verb == "load":
		sha, err := s.load(args[2])
		if err != nil {
			return engine.Error(err.Error())
		}
		return bulk(sha)
	case verb == "exists":
		found := make([]engine.Reply, len(args)-2)
		for i, sha := range args[2:] {
			found[i] = engine.Boolean(s.knownScripts().find(lower(sha)) != nil)
		}
		return engine.Array(found...)
	case verb == "kill": // its budget ends a script within milliseconds
		return engine.Error("NOTBUSY No scripts in execution right now.")
	case len(args) > 3:
		return wrongArity("script|flush")
	case s.transaction.open:
		s.transaction.scripts = new(scripts)
	default:
		s.service.scripts.change(func(c *script.Cache) { *c = script.Cache{} })
	}
	return engine.OK
}
