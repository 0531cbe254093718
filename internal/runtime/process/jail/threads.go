package jail

// Threads counts those of all the cell's processes but the warden.
func (c *Cell) Threads() (count int) {
	for _, folder := range c.processes() {
		count += len(list(folder + "/task"))
	}
	return count
}
