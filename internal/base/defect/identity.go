package defect

// SkipIdentityCheck accepts whichever process answers at a node's address as that node.
const SkipIdentityCheck Name = "skip-identity-check"
