"""The matching method: arrays in, arrays out."""
