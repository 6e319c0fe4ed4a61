package cluster

import (
	"strconv"
	"strings"
)

// Process names one process: "chi/log", "chi/store-0", "nyc/gateway" or "nyc/witness".
type Process string

// Role is the kind of a process.
type Role string

// A site has a log and stores; an entry point has a gateway and a witness.
const (
	RoleLog     Role = "log"
	RoleStore   Role = "store"
	RoleGateway Role = "gateway"
	RoleWitness Role = "witness"
)

// LogAt names a site's log process.
func LogAt(site string) Process { return Process(site + "/log") }

// StoreAt names one of a site's stores, counting from 0.
func StoreAt(site string, n int) Process { return Process(site + "/store-" + strconv.Itoa(n)) }

// GatewayAt names an entry point's gateway.
func GatewayAt(entry string) Process { return Process(entry + "/gateway") }

// WitnessAt names an entry point's witness.
func WitnessAt(entry string) Process { return Process(entry + "/witness") }

// Place is the site or entry point where the process runs.
func (p Process) Place() string {
	place, _, _ := strings.Cut(string(p), "/")
	return place
}

// Role is the kind of the process, or "" if the name is malformed.
func (p Process) Role() Role {
	_, name, _ := strings.Cut(string(p), "/")
	switch role := Role(name); {
	case role == RoleLog, role == RoleGateway, role == RoleWitness:
		return role
	case p.storeNumber() >= 0:
		return RoleStore
	}
	return ""
}

// WellFormed reports whether some cluster could have a process of this name.
func (p Process) WellFormed() bool { return p.Role() != "" && placeName.MatchString(p.Place()) }

// storeNumber is the n of StoreAt, or -1. Only StoreAt's own spelling counts,
// so that no store has two names.
func (p Process) storeNumber() int {
	_, digits, ok := strings.Cut(string(p), "/store-")
	if !ok {
		return -1
	}
	n, err := strconv.Atoi(digits)
	if err != nil || n < 0 || strconv.Itoa(n) != digits || len(p) != len(p.Place())+len("/store-")+len(digits) {
		return -1
	}
	return n
}
