// Package rights describes what one user may do beyond its role, and to which accounts it is confined. It does no I/O.
// Package command decides what that means for each command.
package rights

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Rights is what the flags --allow, --debit and --read give a user. The zero value changes nothing, and == compares.
type Rights struct {
	Allow Allowance
	Scope Scope
}

// Allowance is a set of things that the role payments may otherwise not do. The bits travel.
type Allowance uint8

const (
	Restrict Allowance = 1 << iota // an ALTER that loosens nothing
	Force
	Resend // without AT

	AllAllowances = Restrict | Force | Resend
)

var allowanceNames = []string{"restrict", "force", "resend"}

// New takes the values of the three flags.
func New(allow, debit, read []string) (r Rights, err error) {
	for _, name := range allow {
		i := slices.Index(allowanceNames, name)
		if i < 0 {
			return r, fmt.Errorf("--allow takes one of %s, and not %q", strings.Join(allowanceNames, ", "), name)
		}
		r.Allow |= 1 << i
	}
	r.Scope, err = newScope(debit, read)
	return r, err
}

// String spells the rights as flags, in one line of ASCII. It is empty if there are none.
func (r Rights) String() string {
	var words []string
	for i, name := range allowanceNames {
		if r.Allow&(1<<i) != 0 {
			words = append(words, "--allow", name)
		}
	}
	for pattern, kind := range r.Scope.each {
		words = append(words, flagOf[kind], strconv.QuoteToASCII(pattern))
	}
	return strings.Join(words, " ")
}

// Parse reverses String. It refuses a flag that it does not know, since that may be a restriction.
func Parse(text string) (Rights, error) {
	var allow, debit, read []string
	values := map[string]*[]string{"--allow": &allow, flagOf[debitPattern]: &debit, flagOf[readPattern]: &read}
	for text = strings.TrimSpace(text); text != ""; text = strings.TrimSpace(text) {
		flag, rest, _ := strings.Cut(text, " ")
		list := values[flag]
		if list == nil {
			return Rights{}, fmt.Errorf("%.64q is not --allow, --debit or --read", flag)
		}
		var value string
		if list == &allow {
			value, text, _ = strings.Cut(rest, " ")
		} else if quoted, err := strconv.QuotedPrefix(rest); err != nil {
			return Rights{}, errors.New(flag + " needs a pattern in double quotes")
		} else {
			value, _ = strconv.Unquote(quoted)
			text = rest[len(quoted):]
		}
		*list = append(*list, value)
	}
	return New(allow, debit, read)
}
