package catalog

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/control/catalog/checksum"
	"github.com/forktree/forktree/internal/control/catalog/voter"
)

// The keys, whose values are JSON followed by a checksum:
//
//	fleet/members/<node>           Member
//	fleet/functions/<function>     functionRecord
//	fleet/scaleouts/<id>           ScaleOut
//	fleet/secrets/<name>           Secret
//	fleet/tokens/<name>            access.Token
//	fleet/notices/<function>       Notice
//	fleet/holds/<function>         the last order that OrderHold gave out
//	fleet/command                  rewritten by every Command
//	fleet/epochs                   the catalog's lineage
//	commands/ids/<id>              marks a Command that has taken effect
//	commands/subjects/...          the ID of the last Command that changed something
//	forgotten                      the revision up to which commands/ may lack keys
//	history/<revision>             a page, for the receipts that are gone
//	audit/<pool>/<id>/<token>/<n>  audit.Entry, at its stage n
//	vouches/<node>                 the last term of a lone voter that the node has checked
//	vouched                        the last one that enough nodes have
//	doubt                          see voter.DoubtKey
//	restore                        see restoreKey
//	join-token                     its fingerprint, in an external etcd
//	rights/<node>/<function>/<id>  the parcel's count
//	rights/<node>/holder           the one process that may write as <node>
//	receipts/<node>/<id>           marks a write that must happen only once
//	fences/<node>                  rewritten before the node removes stored copies
//	numbers/<number>               the node that last took it; see Number
//	permits/<host>/<number>        the node that may have one connection open to <host>
//	permit-users/<node>/<host>     rewritten whenever the node's permits change
//
// A node watches fleet/ and its own part of rights/. Whatever deletes a key below
// fleet/ also writes one there, so the newest record dates the last change.
const (
	root            = "/forktree/"
	fleetPrefix     = root + "fleet/"
	membersPrefix   = voter.MembersPrefix
	functionsPrefix = voter.FunctionsPrefix
	scaleOutsPrefix = fleetPrefix + "scaleouts/"
	secretsPrefix   = fleetPrefix + "secrets/"
	tokensPrefix    = fleetPrefix + "tokens/"
	noticesPrefix   = fleetPrefix + "notices/"
	receiptsRoot    = root + "receipts/"
	ledgerPrefix    = root + "rights/"
	lastCommandKey  = voter.LastCommandKey
	epochsKey       = voter.EpochsKey
	commandsRoot    = root + "commands/"
	subjectsRoot    = commandsRoot + "subjects/"
	forgottenKey    = root + "forgotten"
	historyPrefix   = root + "history/"
	vouchesPrefix   = root + "vouches/"
	joinTokenKey    = root + "join-token"
	vouchedKey      = root + "vouched"
)

// These are rewritten by the commands that other functions' deploys must not miss. A deploy that
// depended on lastCommandKey instead would start again after every other, and might never win.
const (
	hostClaimsKey      = subjectsRoot + "host-claims"
	secretDeletionsKey = subjectsRoot + "secret-deletions"
)

func memberKey(node string) string      { return membersPrefix + node }
func functionKey(name string) string    { return functionsPrefix + name }
func scaleOutKey(id string) string      { return scaleOutsPrefix + id }
func rightsPrefix(node string) string   { return ledgerPrefix + node + "/" }
func holderKey(node string) string      { return rightsPrefix(node) + "holder" }
func receiptsPrefix(node string) string { return receiptsRoot + node + "/" }
func fenceKey(node string) string       { return root + "fences/" + node }
func vouchKey(node string) string       { return vouchesPrefix + node }
func holdKey(function string) string    { return fleetPrefix + "holds/" + function }
func commandKey(id string) string       { return voter.CommandsPrefix + id }

// The subjects of commands. A function's release is its revisions, their traffic
// and its settings.
func functionSubjects(name string) string    { return subjectsRoot + "functions/" + name + "/" }
func releaseSubject(function string) string  { return functionSubjects(function) + "release" }
func deletionSubject(function string) string { return functionSubjects(function) + "deletion" }
func secretSubject(name string) string       { return subjectsRoot + "secrets/" + name }
func tokenSubject(name string) string        { return subjectsRoot + "tokens/" + name }
func nodeSubject(name string) string         { return subjectsRoot + "nodes/" + name }

func windowSubject(function, id string) string {
	return functionSubjects(function) + "window-" + url.PathEscape(id)
}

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

func put(key string, value any) clientv3.Op { return clientv3.OpPut(key, storedForm(key, value)) }

func storedForm(key string, value any) string { return checksum.Append(key, encode(value)) }

// stringIn returns the string in a record, and none if it is absent.
func stringIn(record *mvccpb.KeyValue) string {
	s, _ := decodeJSON[string](record)
	return s
}
