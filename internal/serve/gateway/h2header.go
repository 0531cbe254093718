package gateway

const (
	// h2HeaderBytes is the longest header that net/http reads. It is well above maxHeaderBytes,
	// since net/http refuses a longer one by ending the connection, with all its other requests.
	h2HeaderBytes = 4 * maxHeaderBytes
	// h2LongHeaderBytes is what that may take. The decoder keeps its buffer, so it is charged for the connection's life.
	h2LongHeaderBytes = 2 * h2HeaderBytes
)
