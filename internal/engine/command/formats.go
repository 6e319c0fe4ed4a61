package command

import (
	"fmt"

	"holdout/internal/format"
)

// Needs gives the format that a command needs, and names the first thing in it that does. The name is empty if any format will do.
func (o Operation) Needs() (name string, v format.Version) {
	if name = o.newInSixth(); name != "" {
		return name, format.Sixth
	}
	if name = o.newInFifth(); name != "" {
		return name, format.Fifth
	}
	return "", format.Oldest
}

func (o Operation) newInSixth() string {
	switch {
	case o.Code == OpResend && o.Numbers.Left > 0:
		return "RESEND with AT"
	case o.Code.IsImport():
		return "IMPORT"
	case o.Code == OpAlter && o.Values.Left > 0:
		return "ALTER with MEMO"
	}
	return ""
}

func (o Operation) newInFifth() string {
	switch {
	case o.Code == OpResend:
		return "RESEND"
	case o.Code == OpHold && o.Flags.Has(FlagUpTo):
		return "UPTO"
	case o.Code == OpAdjust && o.Flags.Has(FlagBy):
		return "BY"
	case o.Code == OpPostHold && o.Flags.Has(FlagLate):
		return "LATE"
	case o.Code == OpPostRefund && o.Flags.Has(FlagDraws):
		return "DRAWS"
	case o.Code == OpPostRefund && o.Flags.Has(FlagAt):
		return "REFUND with AT"
	case (o.Code == OpHold || o.Code.HasLegs()) && o.Flags.Has(FlagRef):
		return "REF"
	case o.Code == OpOpen || o.Code == OpAlter:
		return o.firstLimit()
	}
	for o.Code.HasLegs() && o.Numbers.Left > 0 {
		if o.Numbers.Number() == AmountNothing {
			return "a leg of 0"
		}
	}
	return ""
}

// NeedsFormat answers the command with a name before its format is active.
func NeedsFormat(name string, v format.Version) Reply {
	return Error(fmt.Sprintf("ERR %s needs format %d, which is not active yet: upgrade every process, then run `holdout finish-upgrade`", name, v))
}
