// Package servecmd has the commands that prepare and run one server process.
package servecmd
