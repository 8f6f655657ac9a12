# `credential issue` returned a revoked credential

Found by a model testing roles and input. After a revocation, the same command exited 0 and kept the revoked credential in its file.

**Cause.** It is offline, and kept any credential that had not expired.

**Fix.** Before it keeps a credential, the command asks the cluster for the revocations, and replaces a revoked one. Without an answer it keeps the credential and warns.

**Cost:** a repetition without a reachable cluster takes 5 s.

**Test:** `TestCredentialIssueReplacesARevokedCredential`.
