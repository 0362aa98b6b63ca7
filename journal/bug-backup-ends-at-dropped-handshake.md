# A connection that dropped during its handshake ended a backup

`TestBackupSurvivesDroppedConnections` failed once on a busy host with "bad connection". That is an unexported error of the driver, which `isConnectionFailure` did not know. It is now retried. No test forces that timing.
