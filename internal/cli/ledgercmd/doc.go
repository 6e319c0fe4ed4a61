// Package ledgercmd has the commands that export, reconcile and audit the ledger.
package ledgercmd
