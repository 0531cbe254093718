package manifest

import _ "embed"

// Schema is the JSON Schema of the manifest. It cannot compare one setting with
// another, so the parser refuses a little more.
//
//go:embed schema.json
var Schema []byte
