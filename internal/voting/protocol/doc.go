// Package protocol has the messages that voting hosts send each other, the state that they keep on disk,
// and the encodings of both. The rules that act on them are in package voting, whose documentation defines the terms.
package protocol
