package process_test

import (
	"fmt"
	"strconv"
	"testing"
)

// V8 shrinks its young generation as far as it may when it is asked for a collection of last resort, as it does after idleness.
func TestNodeCloneKeepsAYoungGenerationOfSomeMegabytesIfItsLimitHasRoom(t *testing.T) {
	t.Parallel()
	for limitMB, kept := range map[int64]bool{255: false, 256: true} {
		t.Run(fmt.Sprint(limitMB), func(t *testing.T) {
			t.Parallel()
			fn, artifact := inNode(t, `const v8 = require('v8');
require('http').createServer((request, response) => {
  if (request.url === '/shrink') v8.getHeapSnapshot().destroy();
  const young = v8.getHeapSpaceStatistics().find((space) => space.space_name === 'new_space');
  response.end(String(young.space_used_size + young.space_available_size));
}).listen(8080);`)
			fn.MemoryLimitBytes, fn.DirtyBudgetBytes = limitMB<<20, 200<<20
			s := warm(t, fn, artifact)
			answer := ask(t, s.clone(s.whole()), request("GET", "/shrink", ""))
			if bytes, err := strconv.Atoi(answer); err != nil || bytes >= 3<<20 != kept {
				t.Errorf("it has room for %s bytes", answer)
			}
			if aside := s.fit().CopyBytes; aside >= 12<<20 != kept {
				t.Errorf("%d bytes are set aside beside its budget", aside)
			}
		})
	}
}
