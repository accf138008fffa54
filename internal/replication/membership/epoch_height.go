package membership

// GetLastEpochEndHeight returns the height at which the last epoch with a certificate in r ended, or 0.
func (r *Roster) GetLastEpochEndHeight() (uint64, error) {
	transitions, err := r.ListTransitions()
	if err != nil || len(transitions) == 0 {
		return 0, err
	}
	return transitions[len(transitions)-1].Certificate.Header.Height, nil
}
