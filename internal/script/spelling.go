package script

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"regexp"
	"strings"

	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"
)

// The library's scanner differs from that of Lua 5.1. It reserves the name goto, takes any comment
// that begins with --[= for a long one, and keeps the low bits of an escape above 255.

var (
	// opening finds the name goto, or the start of a comment, a long string or a quoted one. A short comment or a quoted string is taken whole.
	opening = regexp.MustCompile(`(?s)(?:--)?\[(=*)\[|--[^\r\n]*|("(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*')|\bgoto\b`)
	escape  = regexp.MustCompile(`(?s)\\(?:(\d{3})|.)`)
)

// parseLua gives the tree of a source, and the source as the library's scanner has read it. It panics at a mistake.
func parseLua(source string) (chunk []ast.Stmt, spelled string) {
	placeholder := "goto"
	if strings.Contains(source, "goto") {
		placeholder = fmt.Sprintf("goto%x", sha256.Sum256([]byte(source))) // no source holds its own hash
	}
	spelled = respell(source, placeholder)
	chunk, err := parse.Parse(strings.NewReader(spelled), chunkName)
	if err != nil {
		panic(strings.ReplaceAll(err.Error(), placeholder, "goto"))
	}
	if placeholder != "goto" {
		rename(reflect.ValueOf(chunk), placeholder, "goto")
	}
	return chunk, spelled
}

// respell leaves out the short comments, replaces the name goto, and refuses an escape above 255.
func respell(source, placeholder string) string {
	if !strings.Contains(source, `\`) && !strings.Contains(source, "--[=") && placeholder == "goto" {
		return source
	}
	var spelled strings.Builder
	for at := opening.FindStringSubmatchIndex(source); at != nil; at = opening.FindStringSubmatchIndex(source) {
		token, rest := source[at[0]:at[1]], source[at[1]:]
		switch {
		case at[2] >= 0:
			_, rest, _ = strings.Cut(rest, "]"+source[at[2]:at[3]]+"]")
			token = source[at[0] : len(source)-len(rest)]
		case at[4] >= 0:
			for _, e := range escape.FindAllStringSubmatch(token, -1) {
				if e[1] > "255" {
					panic("escape sequence too large")
				}
			}
		case token == "goto":
			token = placeholder
		default:
			token = " " // or the ends of two lines could be read as one
		}
		spelled.WriteString(source[:at[0]] + token)
		source = rest
	}
	return spelled.String() + source
}

// rename replaces a string wherever a tree has it, be it the name of a variable, a field or a method.
func rename(node reflect.Value, from, to string) {
	switch node.Kind() {
	case reflect.Interface, reflect.Pointer:
		rename(node.Elem(), from, to)
	case reflect.Slice:
		for i := range node.Len() {
			rename(node.Index(i), from, to)
		}
	case reflect.Struct:
		for i := range node.NumField() {
			rename(node.Field(i), from, to)
		}
	case reflect.String:
		if node.String() == from {
			node.SetString(to)
		}
	}
}
