package manifest

import "time"

const (
	defaultMaxBodyBytes = 1 << 20

	maxStreamGrace = time.Hour
	// MaxStreams is the most that one instance holds open.
	MaxStreams = 3000
)

// Streaming holds the settings for messages that are not passed on whole.
type Streaming struct {
	IdleTimeout  time.Duration `json:"idle_timeout"`      // how long a stream may carry nothing either way
	StreamGrace  time.Duration `json:"stream_grace"`      // how long an instance's streams may go on once it is retired
	Streams      *int          `json:"streams,omitempty"` // how many a server holds open beside its lanes; nil is to find out
	BodyLimitSet bool          `json:"body_limit_set"`    // the manifest has max_body_kb, or is from when every body was bounded
}

var defaultStreaming = Streaming{IdleTimeout: 5 * time.Minute, StreamGrace: 30 * time.Second}

// LimitsBodies reports whether MaxBodyBytes bounds streamed bodies too, and not only those that are passed on whole.
func (f *Function) LimitsBodies() bool {
	return f.BodyLimitSet || f.MaxBodyBytes != defaultMaxBodyBytes
}

func (s Streaming) validateStreams(require func(ok bool, key, advice string, args ...any)) {
	require(s.IdleTimeout > 0 && s.IdleTimeout <= maxTime, "idle_timeout", "must be more than 0s, and at most a year")
	require(s.StreamGrace >= 0 && s.StreamGrace <= maxStreamGrace, "stream_grace", "must be from 0s to 1h")
	require(s.Streams == nil || *s.Streams >= 0 && *s.Streams <= MaxStreams, "streams", "must be from 0 to %d", MaxStreams)
}
