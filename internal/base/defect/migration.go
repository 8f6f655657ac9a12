package defect

// Defects of moves.
const (
	AbortWithoutRefusal   Name = "abort-without-refusal"
	HydrateWithoutStamp   Name = "hydrate-without-stamp"
	ReleaseWithoutHistory Name = "release-without-history"
	JoinLaterMove         Name = "join-later-move"
)

// The steps of a move.
const (
	PointMoveLeaving   Point = "move-leaving"
	PointMoveFenced    Point = "move-fenced"
	PointMoveSealed    Point = "move-sealed"
	PointMoveOffered   Point = "move-offered"
	PointMoveImported  Point = "move-imported"
	PointMoveDecided   Point = "move-decided"
	PointMoveHydrating Point = "move-hydrating"
	PointMoveHydrated  Point = "move-hydrated"
	PointMoveReleasing Point = "move-releasing"
)
