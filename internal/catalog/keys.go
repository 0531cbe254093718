package catalog

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// The keys, whose values are JSON:
//
//	fleet/members/<node>           Member
//	fleet/functions/<function>     functionRecord
//	fleet/scaleouts/<id>           ScaleOut
//	fleet/secrets/<name>           Secret
//	rights/<node>/<function>/<id>  the parcel's count
//	rights/<node>/holder           the one process that may write as <node>
//	receipts/<node>/<id>           marks a write that must happen only once
//	fences/<node>                  rewritten before the node removes stored copies
//
// A node watches fleet/ and its own part of rights/.
const (
	root            = "/forktree/"
	fleetPrefix     = root + "fleet/"
	membersPrefix   = fleetPrefix + "members/"
	functionsPrefix = fleetPrefix + "functions/"
	scaleOutsPrefix = fleetPrefix + "scaleouts/"
	secretsPrefix   = fleetPrefix + "secrets/"
	receiptsRoot    = root + "receipts/"
	ledgerPrefix    = root + "rights/"
)

func memberKey(node string) string      { return membersPrefix + node }
func functionKey(name string) string    { return functionsPrefix + name }
func scaleOutKey(id string) string      { return scaleOutsPrefix + id }
func rightsPrefix(node string) string   { return ledgerPrefix + node + "/" }
func holderKey(node string) string      { return rightsPrefix(node) + "holder" }
func receiptsPrefix(node string) string { return receiptsRoot + node + "/" }
func fenceKey(node string) string       { return root + "fences/" + node }

func parcelKey(node, function, id string) string { return rightsPrefix(node) + function + "/" + id }

// isPrefix tells a key from a name for all the keys below it.
func isPrefix(key string) bool { return strings.HasSuffix(key, "/") }

// checkSegment refuses a name that would reach into other keys.
func checkSegment(what, name string) error {
	if name == "" || strings.Contains(name, "/") {
		return fmt.Errorf("%q cannot be %s: it must not be empty or hold a slash", name, what)
	}
	return nil
}

func newID() string { return strings.ToLower(rand.Text()) }

func encode(value any) string {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err) // every record is plain data
	}
	return string(text)
}

func put(key string, value any) clientv3.Op { return clientv3.OpPut(key, encode(value)) }
