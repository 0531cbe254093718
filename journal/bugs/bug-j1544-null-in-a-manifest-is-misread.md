# J1544: `clone: null` turns cloning on, an empty `private:` is public, and `null` drops out of `command`

Found at 675cce2a by a model testing the operator's tools from outside.

**How it showed.** Deploy a server that draws an id as it starts, with `clone: null` or a bare `clone:`, as a template's unset
variable gives. It is cloned, and with `null` two instances answered with the same id. With a bare `private:`, any client reaches
the function. `command: [node, s.js, --mailer, null, --live]` runs with `--mailer --live`. Each manifest was misread in 2 runs of 2,
and none with its value spelt out. In one run, a bare `share_memory:` gave false, though the default is true, and `PW: !Passw0rd`
under `env` gave an empty value.

**Promise.** An impossible value is an error that names the line. Only `true` or a block asks for clones (`docs/manifest.md`).
`private: ''` is refused.

**Cause.** `yaml.Node.Decode` leaves its target alone for a null, and leaves one out of a list of strings. `decodeClone` begins with
true, and the other switches with false. `keyLines.decode` in `internal/manifest/load.go` never asks for a null or an unknown tag.

**Fix.** A switch with no value is an error at its line, since either guess can be harmful. So is a value that YAML takes for a tag or
a bare anchor. The word `null` in a list is text. Any other empty key is still unset.

**Test.** `TestValueThatYAMLWouldSwallowIsAnErrorAtItsLine` and `TestNullInAListIsItsTextAndAnEmptyKeyIsUnset`.

**Cost.** A manifest with a bare `clone:` must now say `clone: true`.
