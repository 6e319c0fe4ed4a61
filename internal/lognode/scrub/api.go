package scrub

import "holdout/internal/api/scrubapi"

// These are short names for the declarations that this package shares with the operator's commands.
type (
	Status  = scrubapi.Status
	Pass    = scrubapi.Pass
	State   = scrubapi.State
	Finding = scrubapi.Finding
)

const (
	Repairing = scrubapi.Repairing
	Disputed  = scrubapi.Disputed
	Repaired  = scrubapi.Repaired
	Resolved  = scrubapi.Resolved
)
