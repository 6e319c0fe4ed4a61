// Package session speaks the Redis protocol with one client. It reads the connection (connection.go), keeps its state, such
// as the login and an open MULTI (session.go, login.go, transaction.go), and answers the commands that need no cluster (local.go).
// Everything else becomes a [Request] for the connection's [Pipeline], which also writes all replies, so that they stay in order.
//
// A command that the gateway handles itself is added to the table in local.go, and described in package manual.
package session
