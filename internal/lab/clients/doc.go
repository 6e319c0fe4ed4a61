// Package clients holds only tests. They run Redis's client libraries at their default settings,
// with their lock helpers, and the usual tools, against a demo cluster. docs/clients.md has the results.
//
// Each library has a program in testdata, which is given a gateway's host and port, and a prefix for its
// names. All print the same lines. Those for Go are a module of their own, so that the servers do not depend on them.
package clients
