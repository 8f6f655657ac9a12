package defect

// PointDestage precedes the store of each batch by a volume's writer.
const PointDestage Point = "destage"
