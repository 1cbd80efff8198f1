# Starting and warming up
