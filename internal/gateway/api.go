package gateway

import "holdout/internal/api/gatewayapi"

// These are short names for the declarations that this package shares with the operator's commands.
type (
	Status       = gatewayapi.Status
	Counts       = gatewayapi.Counts
	CostlyClient = gatewayapi.CostlyClient
	Client       = gatewayapi.Client
	Waits        = gatewayapi.Waits
	Flow         = gatewayapi.Flow
)

const (
	LeaderIsBehind = gatewayapi.LeaderIsBehind
)
