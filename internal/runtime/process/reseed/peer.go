package reseed

import "os"

// RubyPeer returns the option that has Rack and Rails trust the node as a proxy. dir is Dir or EchoDir.
func RubyPeer(dir string) string { return "-r/" + dir + "/peer.rb" }

// InstallPeer puts that agent in a replica's root folder.
func InstallPeer(root *os.Root) error {
	content, err := agents.ReadFile("agents/peer.rb")
	if err != nil {
		return err
	}
	return writeForAll(root, EchoDir+"/peer.rb", content)
}
