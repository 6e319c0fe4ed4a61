// Package layoutcmd has the commands that change a cluster's layout.
package layoutcmd
