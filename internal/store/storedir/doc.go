// Package storedir is the layout of a store's data directory. It names the databases in it, moves them so that
// no crash leaves a part of one, and keeps the small files beside them. It never opens a database.
// It also has the store's one rule for what may be deleted.
package storedir
