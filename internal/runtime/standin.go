package runtime

import "errors"

// ErrUndeclaredCall ends a clone whose place a replica should take. See CloneSpec.
var ErrUndeclaredCall = errors.New("a clone's overdue timer called a host that background_hosts does not list")

// ErrNoPermit is part of the error of an instance that failed to start after a limit on connections had held it back.
var ErrNoPermit = errors.New("a limit on connections had held it back")
