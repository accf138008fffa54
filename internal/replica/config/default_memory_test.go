package config

import "testing"

func TestDefaultMemoryFitsTheMachineAndTheCgroup(t *testing.T) {
	for _, test := range []struct{ machine, cgroup, expected ByteSize }{{16, 0, 12}, {16, 6, 3}, {16, 64, 12}, {0, 6, 3}} {
		if actual := computeDefaultMemory(test.machine<<30, test.cgroup<<30); actual != test.expected<<30 {
			t.Errorf("a machine of %d GiB and a cgroup of %d GiB give %s, expected %d GiB", test.machine, test.cgroup, actual, test.expected)
		}
	}
}
