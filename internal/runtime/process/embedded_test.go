package process_test

import (
	"testing"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

// uWSGI loads the interpreter as a plug-in, long after its own start.
func TestPythonThatAWebServerLoadsDrawsItsOwnNumbers(t *testing.T) {
	t.Parallel()
	testenv.Tool(t, "uwsgi_python3")
	const app = `import random, uuid
boot = uuid.uuid4()
def application(environ, start):
    text = f"code {random.random()}\nfixed {boot}\n".encode() if environ["PATH_INFO"] == "/draw" else b""
    start("200 OK", [("Content-Length", str(len(text)))])
    return [text]`
	s, err := deploySource(t, "app.py", app, "", []string{"uwsgi_python3", "--http-socket", ":8080", "--master", "--die-on-term", "--disable-logging", "--module", "app"})
	if err != nil {
		t.Fatal(err)
	}
	expectDraws(t, s, request("GET", "/draw", ""))
}
