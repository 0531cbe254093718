// Package access tests named tokens and the audit log on real clusters.
package access

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// inDoubt is in the answer of a node that could not confirm its tokens, which a stall can always cause.
const inDoubt = "cannot tell whether the token has been revoked"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A user has a token and a node's address, and nothing else of the cluster.
type user struct {
	t     *testing.T
	node  *local.Node
	token string
}

func owner(t *testing.T, cluster *local.Cluster) user {
	return user{t, cluster.Nodes[0], cluster.APIToken()}
}

func (u user) at(node *local.Node) user { return user{u.t, node, u.token} }

// invite returns the holder of a new token.
func (u user) invite(args ...string) user {
	u.t.Helper()
	return user{u.t, u.node, strings.TrimSuffix(u.run(append([]string{"token", "create"}, args...)...), "\n")}
}

const secretValue = "correct-horse-battery"

// tryOnce runs a command, with secretValue as its input. Its error has what the command wrote to standard error.
func (u user) tryOnce(args ...string) (string, error) {
	cmd := exec.CommandContext(u.t.Context(), clustertest.Binary(u.t), args...)
	cmd.Env = append(os.Environ(), "FORKTREE_HOME="+u.t.TempDir(), "FORKTREE_API="+u.node.ControlURL(), "FORKTREE_API_TOKEN="+u.token)
	var complaints bytes.Buffer
	cmd.Stdin, cmd.Stderr = strings.NewReader(secretValue), &complaints
	out, err := cmd.Output()
	if err != nil {
		err = errors.Join(err, errors.New(complaints.String()))
	}
	return string(out), err
}

// try repeats a command while a stall keeps it from being sent.
func (u user) try(args ...string) (out string, err error) {
	u.t.Helper()
	clustertest.Eventually(u.t, func() error {
		if out, err = u.tryOnce(args...); says(err, inDoubt) || says(err, "no node of the cluster answers") {
			return err
		}
		return nil
	})
	return out, err
}

func says(err error, text string) bool { return err != nil && strings.Contains(err.Error(), text) }

func (u user) run(args ...string) string {
	u.t.Helper()
	out, err := u.try(args...)
	if err != nil {
		u.t.Fatalf("%v: %v", args, err)
	}
	return out
}

func (u user) fails(why string, args ...string) {
	u.t.Helper()
	if _, err := u.try(args...); !says(err, why) {
		u.t.Errorf("%v: %v; want %q", args, err, why)
	}
}

// plainHTTP keeps no connection, since a node may end one that is idle.
var plainHTTP = &http.Transport{DisableKeepAlives: true}

// send makes a plain request, with cookies if there is a jar.
func (u user) send(jar http.CookieJar, method, path, contentType, body string) (status int, answer string) {
	for {
		request, err := http.NewRequestWithContext(u.t.Context(), method, u.node.ControlURL()+path, strings.NewReader(body))
		if err != nil {
			return 0, err.Error()
		}
		request.Header.Set("Content-Type", contentType)
		if u.token != "" {
			request.Header.Set("Authorization", "Bearer "+u.token)
		}
		response, err := (&http.Client{Jar: jar, Transport: plainHTTP}).Do(request)
		if err != nil {
			return 0, err.Error()
		}
		text, err := io.ReadAll(response.Body)
		if err := errors.Join(err, response.Body.Close()); err != nil {
			return 0, err.Error()
		}
		if !bytes.Contains(text, []byte(inDoubt+"; ask")) { // the audit log quotes it without the advice
			return response.StatusCode, string(text)
		}
	}
}
