package manifest

import (
	"fmt"
	"strings"
)

// The keys that can be changed without a deploy.
const (
	KeyQuota    = "quota"
	KeyMin      = "min"
	KeyPriority = "priority"
)

// SettableKeys lists them in the order in which they are shown.
var SettableKeys = []string{KeyQuota, KeyMin, KeyPriority}

// Settings holds values for some of SettableKeys.
type Settings map[string]int

// String gives, for example, "quota 8, min 2".
func (s Settings) String() string {
	var parts []string
	for _, key := range SettableKeys {
		if value, has := s[key]; has {
			parts = append(parts, fmt.Sprint(key, " ", value))
		}
	}
	return strings.Join(parts, ", ")
}

// Settings returns the function's value for each of SettableKeys.
func (f Function) Settings() Settings {
	return Settings{KeyQuota: f.Quota, KeyMin: f.Min, KeyPriority: f.Priority}
}

// With returns the function with those values in the place of its own. The result may not be valid.
func (f Function) With(s Settings) Function {
	for key, field := range map[string]*int{KeyQuota: &f.Quota, KeyMin: &f.Min, KeyPriority: &f.Priority} {
		if value, has := s[key]; has {
			*field = value
		}
	}
	return f
}
