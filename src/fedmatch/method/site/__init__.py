"""The part of the method that reads cells. It runs only at a site."""
