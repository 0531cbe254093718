package runtime

import "errors"

// ErrUndeclaredCall ends a clone whose place a replica should take. See CloneSpec.
var ErrUndeclaredCall = errors.New("a clone's overdue timer called a host that background_hosts does not list")
