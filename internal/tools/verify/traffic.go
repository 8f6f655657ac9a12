package verify

func (c *regionClient) generateBurst() []Request {
	requests := make([]Request, 1+c.random.IntN(maxBurstLength))
	for index := range requests {
		if c.random.IntN(3) == 0 {
			requests[index] = c.generateRead()
		} else {
			requests[index] = c.generateWrite()
		}
	}
	return requests
}

func (c *regionClient) generateRead() Request {
	request := Request{Kind: KindRead}
	request.Sector, request.SectorCount = c.generateRange(c.random.IntN(len(c.connections)))
	return request
}

func (c *regionClient) generateWrite() Request {
	request := Request{Kind: KindWrite}
	request.Sector, request.SectorCount = c.generateRange(c.region)
	switch choice, sharedCount := c.random.IntN(16), c.run.config.SharedContentCount; {
	case choice == 0:
		request.Kind = KindTrim
	case choice == 1:
		request.Kind = KindZero
	case sharedCount > 0:
		request.Token = Token(1 + c.random.IntN(sharedCount))
	default:
		request.Token = Token(c.run.lastToken.Add(1))
	}
	return request
}

// generateRange returns a range inside region. Ranges concentrate at the block that the region shares with
// its neighbor, so that requests in flight overlap while the other end keeps old data.
func (c *regionClient) generateRange(region int) (firstSector, sectorCount int) {
	regionStart, regionEnd := region*sectorsPerRegion, (region+1)*sectorsPerRegion
	uniform := c.random.Float64()
	distance := int(uniform * uniform * uniform * sectorsPerRegion)
	sector := regionStart + distance
	if region%2 == 0 {
		sector = regionEnd - 1 - distance
	}
	firstSector = sector - sector%sectorsPerBlock
	switch choice := c.random.IntN(64); {
	case choice == 0:
		sectorCount = sectorsPerBlock * (1 + c.random.IntN(sectorsPerRegion/sectorsPerBlock))
	case choice < 16:
		firstSector, sectorCount = sector, 1+c.random.IntN(3*sectorsPerBlock/2)
	case choice < 32:
		sectorCount = sectorsPerBlock * (2 + c.random.IntN(3))
	default:
		sectorCount = sectorsPerBlock
	}
	endSector := min(firstSector+sectorCount, regionEnd)
	firstSector = max(firstSector, regionStart)
	return firstSector, endSector - firstSector
}
