package process_test

import (
	"strconv"
	"testing"
)

// V8 shrinks its young generation as far as it may when it is asked for a collection of last resort, as it does after idleness.
func TestNodeCloneKeepsAYoungGenerationOfSomeMegabytes(t *testing.T) {
	t.Parallel()
	fn, artifact := inNode(t, `const v8 = require('v8');
require('http').createServer((request, response) => {
  if (request.url === '/shrink') v8.getHeapSnapshot().destroy();
  const young = v8.getHeapSpaceStatistics().find((space) => space.space_name === 'new_space');
  response.end(String(young.space_used_size + young.space_available_size));
}).listen(8080);`)
	s := warm(t, fn, artifact)
	answer := ask(t, s.clone(s.whole()), request("GET", "/shrink", ""))
	if bytes, _ := strconv.Atoi(answer); bytes < 3<<20 {
		t.Errorf("it has room for %s bytes", answer)
	}
}
