package witness

import "holdout/internal/api/witnessapi"

// These are short names for the declarations that this package shares with the operator's commands.
type (
	Status = witnessapi.Status
)

const (
	Vouch = witnessapi.Vouch
)
