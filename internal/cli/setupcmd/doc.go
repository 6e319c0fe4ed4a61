// Package setupcmd has the commands that make a new cluster, and change its users and certificates.
package setupcmd
