// Package admincmd has the commands that look after a running cluster, and bring back one that has stopped.
package admincmd
