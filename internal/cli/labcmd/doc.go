// Package labcmd has the commands that show a cluster at work: the demo, its faults, and the benchmark.
package labcmd
