package store

import "holdout/internal/api/storeapi"

// These are short names for the declarations that this package shares with the operator's commands.
type (
	Status       = storeapi.Status
	HoldsRequest = storeapi.HoldsRequest
	Stock        = storeapi.Stock
	PinRequest   = storeapi.PinRequest
	Part         = storeapi.Part
	Remains      = storeapi.Remains
	Share        = storeapi.Share
	Alignment    = storeapi.Alignment
	Excess       = storeapi.Excess
	Reach        = storeapi.Reach
)

const (
	SumHolds  = storeapi.SumHolds
	ListHolds = storeapi.ListHolds
	Audit     = storeapi.Audit
	Inventory = storeapi.Inventory
	Pin       = storeapi.Pin
	Export    = storeapi.Export
	Unpin     = storeapi.Unpin
	Evidence  = storeapi.Evidence
	Survey    = storeapi.Survey
	Align     = storeapi.Align
)
