package process_test

import (
	"os"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

// Each way to draw has a generator or a fork of its own, or only the first would be put to the test.

const numpyWays = `os.environ["OPENBLAS_NUM_THREADS"] = "1"
import copy, pickle, numpy as np
np.random.randn()  # which keeps a second number
rng, held = np.random.default_rng(), np.random.default_rng(1)
bits, method, twin, thawed = held.bit_generator, held.random, copy.deepcopy(rng), pickle.loads(pickle.dumps(rng))
assert twin.random() == thawed.random() == rng.random()
other = np.random.default_rng(np.random.Philox(7))
root = np.random.SeedSequence(9); lent = np.random.default_rng(root)
def reset():
    rng.bit_generator.state = np.random.PCG64(3).state
    return rng.random()
def apart(code):
    read, write = os.pipe()
    if (child := os.fork()) == 0:
        try: os.write(write, f"{code} {eval(code)}\n".encode())
        finally: os._exit(0)
    os.close(write); os.waitpid(child, 0)
    return os.read(read, 4096).decode() or "failed " + code + "\n"
fixed = lambda *values: values[-1]
ways = """np.random.sample() np.random.ranf() np.random.randn() np.random.bytes(8) np.random.permutation(15) np.random.get_state()[1][9]
np.random.mtrand._rand.uniform() np.random.mtrand.rand() rng.bit_generator.random_raw() rng.bit_generator.jumped().random_raw()
rng.integers(1<<60) rng.permutation(15) rng.choice(1<<40) bits.random_raw() method() twin.random() thawed.random() other.random()
copy.deepcopy(rng).random() np.random.Generator(bits).random() fixed(reset())
lent.random() fixed(lent.random(),np.random.default_rng(root).random()) fixed(np.random.mtrand._rand.seed(4),np.random.rand())
fixed(copy.deepcopy(rng).random()==rng.random()or(rng.random()))""".split()`

const rubyWays = `require 'socket'
require 'random/formatter'
class Dice < Random
  def initialize(sides) = super()
end
kinds = { plain: -> { Random.new }, frozen: -> { Random.new.freeze }, copied: -> { Random.new(1).dup }, subclass: -> { Dice.new(6) },
          loaded: -> { Marshal.load(Marshal.dump(Random.new(1))) } }
ways = { rand: ->(g) { g.rand(1 << 60) }, bytes: ->(g) { g.bytes(8).unpack1('H*') }, number: :random_number.to_proc, hex: :hex.to_proc,
         uuid: :uuid.to_proc, seed: :seed.to_proc, dup: ->(g) { g.dup.rand }, clone: ->(g) { g.clone.rand },
         shuffle: ->(g) { (1..40).to_a.shuffle(random: g) }, sample: ->(g) { (1..40).to_a.sample(20, random: g) } }
draws = kinds.to_a.product(ways.to_a).map { |(kind, make), (way, draw)| ["#{kind} #{way}", make.call, draw] }
Socket.tcp_server_loop('127.0.0.1', 8080) do |client|
  asked = client.gets.to_s.include?('/draw')
  nil until client.gets.to_s.strip.empty?
  text = asked ? draws.map { |name, generator, draw| "#{name} #{draw.call(generator)}\n" }.join : ''
  client.write "HTTP/1.1 200 OK\r\nContent-Length: #{text.size}\r\n\r\n#{text}" rescue nil
  client.close
end`

func TestEveryWayToDrawDiffersInEachClone(t *testing.T) {
	inParallel(t, map[string]func(*testing.T){
		"NumPy": func(t *testing.T) {
			_, err := os.Stat("/usr/lib/python3/dist-packages/numpy")
			testenv.Need(t, err == nil, "python3-numpy")
			expectDraws(t, warmUnruly(t, numpyWays), python(`answer = "".join(map(apart, ways))`))
			expectDraws(t, warmUnruly(t, numpyWays+"\nnp.random.set_bit_generator(np.random.PCG64()); np.random.randn()"),
				pythonsDraws("replaced=np.random.randn(), fixed=(np.random.seed(4), np.random.rand())"))
		},
		"a function that Node.js compiled in a context": func(t *testing.T) {
			const source = `const vm = require('vm'), draw = vm.compileFunction('return Math.random()', [], {parsingContext: vm.createContext()});
draw();
require('http').createServer((q, r) => r.end(q.url === '/draw' ? 'drawn ' + draw() + '\n' : '')).listen(8080);`
			expectDraws(t, must(deploySource(t, "server.js", source, "", []string{testenv.Tool(t, "node"), "server.js"})), drawPath)
		},
		"Ruby": func(t *testing.T) {
			testenv.Tool(t, "ruby")
			expectDraws(t, must(deploySource(t, "server.rb", rubyWays, "", []string{"ruby", "server.rb"})), drawPath)
		},
		"Ruby that ignores RUBYOPT": func(t *testing.T) {
			testenv.Tool(t, "ruby")
			expectDraws(t, must(deploySource(t, "server.rb", rubyWays, "", []string{"ruby", "--disable=gems,rubyopt", "server.rb"})), drawPath)
		},
		"the C library's own handle": func(t *testing.T) {
			expectDraws(t, warmUnruly(t, `own = ctypes.CDLL("libc.so.6"); own.srand(1); own.rand()`),
				pythonsDraws("rand=own.rand(), lrand48=own.lrand48(), fixed=[own.srandom(4), libc.random()][1]"))
		},
		"PHP's lcg_value": func(t *testing.T) {
			source := strings.ReplaceAll(drawingPHP, "mt_rand", "lcg_value")
			expectDraws(t, must(deploySource(t, "server.php", source, "", []string{testenv.Tool(t, "php"), "server.php"})), drawPath)
		},
	})
}
