package backup

import "time"

// A SecretValue is the content of a record of kind Secret, as JSON.
type SecretValue struct {
	Name    string    `json:"name"`
	Value   []byte    `json:"value"`
	Updated time.Time `json:"updated"`
}

// A Summary is the content of the last record, as JSON.
type Summary struct {
	Taken     time.Time `json:"taken"`
	Functions int       `json:"functions"`
	Revisions int       `json:"revisions"`
	Secrets   int       `json:"secrets"`
	// Lacks words what the cluster may have had and the archive has not. A whole one lacks nothing.
	Lacks []string `json:"lacks,omitempty"`
}
