package prose

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A Path picks one way of telling a story: which option to take at each choice.
// Past its end the first is taken. Choices may depend on what has happened, so
// they are discovered by telling: one telling names its Branches, and following
// those from the empty path reaches every telling exactly once.
type Path struct {
	given  []int
	widths []int // of the choices met so far
}

// ParsePath reads what String wrote.
func ParsePath(text string) (*Path, error) {
	p := &Path{}
	for _, part := range strings.FieldsFunc(text, func(r rune) bool { return r == '.' }) {
		option, err := strconv.Atoi(part)
		if err != nil || option < 0 {
			return nil, fmt.Errorf("%q is not a path: write one like 3.0.12", text)
		}
		p.given = append(p.given, option)
	}
	return p, nil
}

func (p *Path) String() string {
	parts := []string{}
	for _, option := range p.given {
		parts = append(parts, strconv.Itoa(option))
	}
	if len(parts) == 0 {
		return "0"
	}
	return strings.Join(parts, ".")
}

// Peek is the option that the next Choose will take. It serves a choice whose
// width is known only after its first option has been followed.
func (p *Path) Peek() int {
	if len(p.widths) < len(p.given) {
		return p.given[len(p.widths)]
	}
	return 0
}

// Choose picks one of width options.
func (p *Path) Choose(width int) int {
	option := p.Peek()
	if option >= width {
		panic(fmt.Sprintf("path %v takes option %d of %d", p, option, width))
	}
	p.widths = append(p.widths, width)
	return option
}

// Branches lists the paths that leave this telling after its given part.
func (p *Path) Branches() []*Path {
	var branches []*Path
	for depth := len(p.given); depth < len(p.widths); depth++ {
		firsts := make([]int, depth-len(p.given))
		for option := 1; option < p.widths[depth]; option++ {
			branches = append(branches, &Path{given: slices.Concat(p.given, firsts, []int{option})})
		}
	}
	return branches
}
