// Package meter measures how long a gateway's clients wait.
//
//	latency.go   the histograms and recent percentiles that the status shows
//	lateness.go  whether so many writes are late that copies between stores should give way
//	costly.go    which client has waited longest at the gates, and so asks most
package meter
