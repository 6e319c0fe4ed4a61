// Package users says who may log in, and what each may do.
//
// Secrets are made here and never chosen. With 130 random bits there is nothing to
// guess, so they need no slow hash, and a stranger cannot tie up a gateway by
// making it compute one.
package users

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"holdout/internal/engine/rights"
	"holdout/internal/format"
)

// Role is what a user may do. Each includes those before it.
type Role uint8

const (
	Nobody    Role = iota
	Monitor        // status, metrics and the dashboard, but no data
	ReadOnly       // commands that change nothing
	Payments       // writes too, but none that makes money or lifts a rule: see engine.Login
	ReadWrite      // all commands
	Admin          // operations and profiles too
)

var roleNames = []string{"nobody", "monitor", "read-only", "payments", "read-write", "admin"}

func (r Role) String() string { return roleNames[r] }

// ParseRole is the reverse of String, for the roles that a user can have.
func ParseRole(name string) (Role, error) {
	if i := slices.Index(roleNames, name); i > int(Nobody) {
		return Role(i), nil
	}
	return Nobody, fmt.Errorf("%q is no role: use one of %s", name, strings.Join(roleNames[Monitor:], ", "))
}

// User is one line of a users file. The zero value may do nothing, and == compares.
type User struct {
	Name   string
	Role   Role
	Rights rights.Rights
	hash   hash
}

func (u User) hasRights() bool { return u.Rights != rights.Rights{} }

// MayLogIn reports false for a user with rights until their format is active, since an older leader would not enforce them.
func (u User) MayLogIn(active format.Version) bool { return !u.hasRights() || active >= format.Sixth }

// checkRights refuses rights that would do nothing for the role, or less than they seem to.
func (u User) checkRights() error {
	scope, writes := u.Rights.Scope, u.Role >= Payments
	switch {
	case u.Rights.Allow != 0 && u.Role != Payments:
		return fmt.Errorf("--allow is for the role payments, and not for %s", u.Role)
	case scope != "" && (u.Role == Admin || u.Role == Monitor):
		return fmt.Errorf("the role %s can have neither --debit nor --read", u.Role)
	case scope.LimitsDebits() && !writes:
		return errors.New("the role read-only cannot have --debit: use --read")
	case scope.LimitsReads() && writes && !scope.LimitsDebits():
		return errors.New("a user who writes can have --read only with --debit, since a payment tells its payer's balance")
	}
	return nil
}

// SecretDigest changes with the user's secret, and is of no use for logging in.
func (u User) SecretDigest() string {
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(u.hash.String())))
}

// List is the content of a users file. It never changes.
type List struct {
	byName map[string]User
	serial int64 // rises with each change; zero in a file that release 1.2.0 or an earlier one wrote
}

var userName = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9_.@-]{0,63}$`)

// Find gives the user of that name, or the zero User.
func (l *List) Find(name string) User { return l.byName[name] }

// All lists the users by name.
func (l *List) All() []User {
	return slices.SortedFunc(maps.Values(l.byName), func(a, b User) int { return strings.Compare(a.Name, b.Name) })
}

// With gives a list in which the login has the role, in place of any user of its name.
func (l *List) With(login Login, role Role) (*List, error) {
	return l.WithRights(login, role, rights.Rights{})
}

// WithRights is With for a user who may have rights.
func (l *List) WithRights(login Login, role Role, r rights.Rights) (*List, error) {
	if !userName.MatchString(login.Name) {
		return nil, fmt.Errorf("%q cannot name a user: use up to 64 letters, digits and _.@-", login.Name)
	}
	user := User{Name: login.Name, Role: role, Rights: r, hash: login.hash()}
	if err := user.checkRights(); err != nil {
		return nil, err
	}
	next := l.successor()
	next.byName[login.Name] = user
	return next, nil
}

// Without gives a list that lacks the user.
func (l *List) Without(name string) *List {
	next := l.successor()
	delete(next.byName, name)
	return next
}

// successor copies the list for a change. The serial is at least the time, so a change to a file
// that came back from a backup still counts as later than those that were lost.
func (l *List) successor() *List {
	next := &List{byName: map[string]User{}, serial: max(l.serial+1, time.Now().UnixMilli())}
	maps.Copy(next.byName, l.byName)
	return next
}

// NewerThan reports whether the list comes from a later change than another.
func (l *List) NewerThan(other *List) bool { return l.serial > other.serial }

// Serial is the number by which NewerThan goes.
func (l *List) Serial() int64 { return l.serial }

// Intersect gives a list of the users whom another has too, with the same role, rights and secret. It is as new as the newer of them.
func (l *List) Intersect(other *List) *List {
	common := &List{byName: maps.Clone(l.byName), serial: max(l.serial, other.serial)}
	maps.DeleteFunc(common.byName, func(name string, user User) bool { return other.Find(name) != user })
	return common
}

// WithoutRights is the list as release 1.4.0 reads it.
func (l *List) WithoutRights() *List {
	plain := &List{byName: maps.Clone(l.byName), serial: l.serial}
	maps.DeleteFunc(plain.byName, func(_ string, user User) bool { return user.hasRights() })
	return plain
}

// Admitted is a user, and the list in which it was last found. It never changes.
type Admitted struct {
	User User
	List *List
}

// LapsedIn reports whether a list has removed the user, or given it another secret, role or rights. Nil stands for no login, and for no list.
func (a *Admitted) LapsedIn(list *List) bool {
	return a != nil && list != a.List && list != nil && list.Find(a.User.Name) != a.User
}

// serialPrefix begins a comment, so that earlier releases can read the file.
const serialPrefix = "# serial "

// rightsPrefix begins the line of a user with rights. Release 1.4.0 takes that for a comment, and so does not admit the user.
// Given a line that it cannot read, it would keep its previous file, with all the users who have been removed since.
const rightsPrefix = "#!rights "

// lastLine shows that a file is whole. Half a list would log the other half out.
const lastLine = "# end"

// Marshal gives the text that Parse turns back into l.
func (l *List) Marshal() []byte {
	return append(fmt.Appendf(nil, "%s%d\n", serialPrefix, l.serial), l.Roster()...)
}

// Roster is that text without the serial. Every release gives the same for the same users.
func (l *List) Roster() []byte {
	text := []byte("# Name, role and hashed secret of each user. Change it with `holdout user`.\n")
	for _, user := range l.All() {
		if user.hasRights() {
			text = fmt.Appendf(text, "%s%s %s %s %s\n", rightsPrefix, user.Name, user.Role, user.hash, user.Rights)
		} else {
			text = fmt.Appendf(text, "%s %s %s\n", user.Name, user.Role, user.hash)
		}
	}
	return append(text, lastLine+"\n"...)
}

// Parse reads a users file.
func Parse(text []byte) (*List, error) {
	lines := strings.Split(strings.TrimRightFunc(string(text), unicode.IsSpace), "\n")
	switch end := slices.IndexFunc(lines, func(line string) bool { return strings.TrimSpace(line) == lastLine }); {
	case end < 0:
		return nil, fmt.Errorf("it does not end with the line %q: copy the whole file", lastLine)
	case end < len(lines)-1:
		return nil, fmt.Errorf("it goes on after %q in line %d: copy the file again", lastLine, end+1)
	}
	l := &List{byName: map[string]User{}}
	for i, line := range lines {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' && !strings.HasPrefix(line, rightsPrefix) {
			if serial, ok := strings.CutPrefix(line, serialPrefix); ok && l.serial == 0 {
				l.serial, _ = strconv.ParseInt(serial, 10, 63) // any other text is a mere comment
			}
			continue
		}
		user, err := parseUser(line)
		if _, twice := l.byName[user.Name]; err == nil && twice {
			err = fmt.Errorf("%s is listed twice", user.Name)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		l.byName[user.Name] = user
	}
	if len(l.byName) == 0 {
		return nil, errors.New("it lists no user, so nobody could log in")
	}
	return l, nil
}

func parseUser(line string) (user User, err error) {
	if rest, hasRights := strings.CutPrefix(line, rightsPrefix); hasRights {
		var flags string
		line, flags, _ = strings.Cut(rest, " --")
		if user.Rights, err = rights.Parse("--" + flags); err != nil {
			return user, err
		}
	}
	fields := strings.Fields(line)
	if len(fields) != 3 || !userName.MatchString(fields[0]) {
		return user, errors.New("expected a name, a role and a hash")
	}
	user.Name = fields[0]
	if user.Role, err = ParseRole(fields[1]); err != nil {
		return user, err
	}
	if user.hash, err = parseHash(fields[2]); err != nil {
		return user, err
	}
	return user, user.checkRights()
}
