package state

// MeasureBlock executes and commits a block that changes neither the schema nor the rules version. It returns the
// effects, and the work of the operations of all groups, including the discarded ones.
func (m *Machine) MeasureBlock(input Input) (*Effects, int, error) {
	b := m.newBlockExecution(input)
	b.previousRules, b.submit = m.rules, func(prepared *PreparedGroup) error {
		_, _, err := m.Commit(prepared)
		return err
	}
	err := b.run()
	return b.effects, b.operationWorkBytes, err
}
