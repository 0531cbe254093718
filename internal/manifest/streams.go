package manifest

import "time"

const (
	maxStreamGrace = time.Hour
	maxStreams     = 50_000 // each has one of the instance's ports
)

// Streaming holds the settings for messages that are not passed on whole.
type Streaming struct {
	IdleTimeout time.Duration `json:"idle_timeout"`      // how long a stream may carry nothing either way
	StreamGrace time.Duration `json:"stream_grace"`      // how long an instance's streams may go on once it is retired
	Streams     int           `json:"streams,omitempty"` // how many an instance holds open beside its lanes; 0 is to find out
}

var defaultStreaming = Streaming{IdleTimeout: 5 * time.Minute, StreamGrace: 30 * time.Second}

func (s Streaming) validateStreams(require func(ok bool, key, advice string, args ...any)) {
	require(s.IdleTimeout > 0 && s.IdleTimeout <= maxTime, "idle_timeout", "must be more than 0s, and at most a year")
	require(s.StreamGrace >= 0 && s.StreamGrace <= maxStreamGrace, "stream_grace", "must be more than 0s, and at most 1h")
	require(s.Streams >= 0 && s.Streams <= maxStreams, "streams", "must be from 1 to %d", maxStreams)
}
