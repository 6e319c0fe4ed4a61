package command

// NewInFifth names the first thing in a command that needs format.Fifth. It is empty if there is none.
func (o Operation) NewInFifth() string {
	switch {
	case o.Code == OpResend:
		return "RESEND"
	case o.Code.IsImport():
		return "IMPORT"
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
	case o.Code == OpAlter && o.Values.Left > 0:
		return "ALTER with MEMO"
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

// NeedsFifth answers the command with a name before format.Fifth.
func NeedsFifth(name string) Reply {
	return Error("ERR " + name + " needs format 9, which is not active yet: upgrade every process, then run `holdout finish-upgrade`")
}
