package lognode

import "holdout/internal/api/logapi"

// These are short names for the declarations that this package shares with the operator's commands.
type (
	Status          = logapi.Status
	SiteStatus      = logapi.SiteStatus
	StoreStatus     = logapi.StoreStatus
	Event           = logapi.Event
	Milestone       = logapi.Milestone
	RetentionStatus = logapi.RetentionStatus
	Room            = logapi.Room
	Outlook         = logapi.Outlook
	Refounding      = logapi.Refounding
	Veto            = logapi.Veto
	Remains         = logapi.Remains
	StoreRemains    = logapi.StoreRemains
	Changed         = logapi.Changed
	ScrubOrder      = logapi.ScrubOrder
)

const (
	Survey         = logapi.Survey
	Found          = logapi.Found
	FoundOnStores  = logapi.FoundOnStores
	Renounce       = logapi.Renounce
	MissedRecovery = logapi.MissedRecovery
	HandOver       = logapi.HandOver
	KeepLead       = logapi.KeepLead
	Drain          = logapi.Drain
	Undrain        = logapi.Undrain
	Vouch          = logapi.Vouch
	ResumeExpiry   = logapi.ResumeExpiry
	ChangeLayout   = logapi.ChangeLayout
	Scrub          = logapi.Scrub
)
