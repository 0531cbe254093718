package runtime

import "errors"

// A clone ends with one of these if a replica should take its place. See CloneSpec.
var (
	ErrUndeclaredCall = errors.New("a clone's overdue timer called a host that background_hosts does not list")
	ErrReloadFailed   = errors.New("a clone's overdue reload failed, and no max_age bounds the age of its data")
)

// ErrLacksData matches the error for a replica that started without a host from which its snapshot had loaded.
var ErrLacksData = errors.New("the replica lacks its data")

type lacksData string

func (l lacksData) Error() string { return string(l) }
func (lacksData) Unwrap() error   { return ErrLacksData }
