package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// checkSpelling refuses a key that differs from its field's in letter case. To TOML the two are different keys, so a file may have both.
// The decoder takes both for the field, and the later one would silently replace the earlier.
func checkSpelling(text []byte) error {
	var document any
	if err := toml.Unmarshal(text, &document); err != nil {
		return err
	}
	return errors.Join(misspelt(document, reflect.TypeFor[file]())...)
}

func misspelt(value any, t reflect.Type) (problems []error) {
	for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice || t.Kind() == reflect.Array {
		t = t.Elem()
	}
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			problems = append(problems, misspelt(item, t)...)
		}
	case map[string]any:
		fields := fieldsByKey(t)
		for _, key := range slices.Sorted(maps.Keys(value)) {
			if field, exact := fields[key]; exact {
				problems = append(problems, misspelt(value[key], field)...)
			} else {
				problems = append(problems, fmt.Errorf("unknown field %q%s", key, spellingOf(key, fields)))
			}
		}
	}
	return problems
}

func fieldsByKey(t reflect.Type) map[string]reflect.Type {
	fields := map[string]reflect.Type{}
	if t.Kind() != reflect.Struct {
		return fields
	}
	for field := range t.Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if field.Anonymous && key == "" {
			maps.Copy(fields, fieldsByKey(field.Type))
		} else if key != "-" {
			fields[cmp.Or(key, field.Name)] = field.Type
		}
	}
	return fields
}

func spellingOf(key string, fields map[string]reflect.Type) string {
	for known := range fields {
		if strings.EqualFold(known, key) {
			return fmt.Sprintf(": spell it %q", known)
		}
	}
	return ""
}
