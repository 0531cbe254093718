package mesh

// Unreachable reports whether the last attempt to dial the node has failed, and no other is under way. Call Connect first.
func (m *Mesh) Unreachable(node string) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	p := m.peers[node]
	return p == nil || p.conn == nil && !p.dialling && p.failed
}
