package apiv1

import (
	"errors"
	"regexp"
)

// Validate accepts a nil command too.
func (c *Command) Validate() error { return checkID(c.GetId()) }

var idPattern = regexp.MustCompile(`^[\w.-]{0,64}$`)

func checkID(id string) error {
	if !idPattern.MatchString(id) {
		return errors.New("an id may have up to 64 letters, digits, dots, hyphens and underscores")
	}
	return nil
}
