package ledgerclient

// Limits are those of an account, as ACCOUNT and its open and alter postings give them. One that is not set is empty.
type Limits struct{ Daily, Monthly, Ceiling, Zone string }

// set passes over any other field.
func (l *Limits) set(field, value string) {
	switch field {
	case "daily":
		l.Daily = value
	case "monthly":
		l.Monthly = value
	case "ceiling":
		l.Ceiling = value
	case "zone":
		l.Zone = value
	}
}

// String continues a list, as in ", daily 500, zone +05:30". It is empty if none is set.
func (l Limits) String() (text string) {
	for _, pair := range [...][2]string{{"daily", l.Daily}, {"monthly", l.Monthly}, {"ceiling", l.Ceiling}, {"zone", l.Zone}} {
		if pair[1] != "" {
			text += ", " + pair[0] + " " + pair[1]
		}
	}
	return text
}
