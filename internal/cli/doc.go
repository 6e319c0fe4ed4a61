// Package cli has the flags, prompts and output that the commands of the holdout binary share.
// The commands are in the packages below it, and cmd/holdout lists them.
package cli
