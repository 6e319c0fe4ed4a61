// Package labcmd has the commands that show and test a cluster: the demo and its faults, the benchmark, drills and trials.
package labcmd
