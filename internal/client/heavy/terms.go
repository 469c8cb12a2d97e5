package heavy

// Terms returns the listed terms with their levels, and has the map renewed if that is due.
func (m *Map) Terms() map[string]byte {
	m.mu.Lock()
	counts := m.Counts
	if due, _ := m.due(); due {
		m.used.Raise()
	}
	m.mu.Unlock()
	return counts.levels()
}
