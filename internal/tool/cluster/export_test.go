package cluster

var RestoreBackup = restoreBackup
