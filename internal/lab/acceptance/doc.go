// Package acceptance holds no code, only the tests that use Holdout from outside:
// the real binary, real processes and sockets, and an ordinary Redis client.
package acceptance
