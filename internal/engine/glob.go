package engine

// Match reports whether name fits a glob pattern as Redis reads it: * ? [a-c]
// [^a] and \ to escape. No pattern is malformed.
//
// On a mismatch it goes back to the latest star only. That is enough, as every
// other element takes exactly one byte, and it rules out exponential patterns.
func Match(pattern, name []byte) bool {
	if len(name) == 0 {
		return len(pattern) == 0 || string(pattern) == "*" // Redis lets no other pattern match it
	}
	var afterStar, retry []byte
	starred := false
	for len(name) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			starred, afterStar, retry = true, pattern, name
		} else if rest, ok := matchByte(pattern, name[0]); ok {
			pattern, name = rest, name[1:]
		} else if starred {
			retry = retry[1:]
			pattern, name = afterStar, retry
		} else {
			return false
		}
	}
	for len(pattern) > 0 && pattern[0] == '*' {
		pattern = pattern[1:]
	}
	return len(pattern) == 0
}

// matchByte tries the first element of the pattern on c, and returns the other elements.
func matchByte(pattern []byte, c byte) (rest []byte, ok bool) {
	switch {
	case len(pattern) == 0:
		return nil, false
	case pattern[0] == '?':
		return pattern[1:], true
	case pattern[0] == '[':
		return matchClass(pattern[1:], c)
	case pattern[0] == '\\' && len(pattern) > 1:
		return pattern[2:], pattern[1] == c
	}
	return pattern[1:], pattern[0] == c
}

// matchClass reads up to the closing bracket, or to the end if there is none.
func matchClass(class []byte, c byte) (rest []byte, ok bool) {
	negated := len(class) > 0 && class[0] == '^'
	if negated {
		class = class[1:]
	}
	found := false
	for len(class) > 0 && class[0] != ']' {
		low, high, width := class[0], class[0], 1
		if class[0] == '\\' && len(class) > 1 {
			low, high, width = class[1], class[1], 2
		} else if len(class) > 2 && class[1] == '-' {
			low, high, width = min(class[0], class[2]), max(class[0], class[2]), 3
		}
		found = found || low <= c && c <= high
		class = class[width:]
	}
	return class[min(1, len(class)):], found != negated
}
