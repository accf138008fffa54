package consensus

import "testing"

func TestDefaultBlockIntervalCountsNonVoters(t *testing.T) {
	replicas := make([]uint32, 1000)
	for index := range replicas {
		replicas[index] = uint32(index)
	}
	genesis, err := NewGenesisPosition(Genesis{Voters: replicas[:4], NonVoters: replicas[4:]})
	requireNoError(t, err)
	core := &Core{position: genesis}
	if core.cacheMembership(); core.getBlockInterval() != MaxBlockInterval {
		t.Errorf("block interval is %v, expected %v", core.getBlockInterval(), MaxBlockInterval)
	}
}
