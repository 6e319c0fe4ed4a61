// Package backupcmd has the commands that take, check, prune and restore backups.
package backupcmd
